# Format level 4 on a disk

A virtio disk of a 32-core VM, with ext4 without a journal, costs about 16 us for each command and 0.6 us for each KiB. The reference load without batteries made 25,000 to 35,000
write commands a second, of which over half were for syncs. Paced syncs, with one partial group in flight, made 16,000 to 22,000.
