#!/bin/sh
# The guest's init: starts udev and the network, then runs a shell on the second serial port.
set -e
export PATH=/usr/sbin:/usr/bin:/sbin:/bin:/usr/local/bin

busybox mkdir -p /usr/local/bin /proc /sys /run /tmp /mnt /etc/nvme
/bin/busybox --install -s /usr/local/bin
mount -t proc proc /proc
mount -t sysfs sysfs /sys
mount -t tmpfs tmpfs /run
ln -s /proc/mounts /etc/mtab
modprobe --all virtio_net nvme-tcp nf_tables nft_chain_nat nft_nat
/lib/systemd/systemd-udevd --daemon --resolve-names=never

# There is no default route.
ip link set lo up
ip link set eth0 up
ip address add 10.0.2.15/32 dev eth0

stty -F /dev/ttyS1 raw -echo
exec >/dev/ttyS1 2>&1
echo guest-command-exit-status=0
exec sh /dev/ttyS1
