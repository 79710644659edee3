# Encrypting the saved cache

At format level 4 the drives are encrypted, but a stop wrote up to 8 GiB of recent host data to the controller's disk in clear text.

## The key

A saved cache can be the last copy of acknowledged writes. It is written when the enclosure may already be off, also by `dyad node sync-cache`,
and it may be restored after `dyad enroll` has rotated the array secret.

| Option | Outcome |
|---|---|
| Derive the key from the array secret | Rejected on paper. A rotation while the controller is down would destroy its cache |
| A symmetric key among the sealed secrets | Rejected on paper. `sync-cache` could not get it without the enclosure |
| That key, with a local copy wrapped under the array secret | Rejected on paper. The copy must follow each rotation, on a disk that may be full or hung |
| A key pair: the private key sealed, the public key in the cache's header | Chosen. A save needs nothing but the cache, and a boot has read the configuration anyway |

The cost is that `restore-cache` needs the enclosure. The supervisor never opens the cache, and the controller reports progress
during a save and decrypts off the control reactor, so the supervisor of 1.3.0 needs no change.

## The cipher

With GCM, one damaged sector would void its whole unit, and `restore-cache --allow-corrupt` would lose the rest of it. XTS confines
damage to 16 bytes, which the records' checksums find as before. Like the drives, it does not authenticate.

## Time

`CacheStorage::save_cache` and `load_cache` for 8 GiB, alternately, with the saved file still in the page cache. The 32-core VM ran other
builds and tests on the same disk, so the figures are only indicative.

| | Save, s | Load, s |
|---|---|---|
| Clear text, one thread | 32.1, 5.5, 6.3 | 4.2, 4.1, 9.0 |
| Encrypted, 8 threads | 7.6, 7.0, 11.1 | 2.2, 1.9, 10.2 |

The first save also allocated the file. Apart from it, every encrypted save was slower than every clear one, by 0.7 to 5.6 s, so a battery needs some margin.
