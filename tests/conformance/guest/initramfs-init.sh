#!/busybox sh
# shellcheck shell=sh
# The guest's first program: loads the drivers of the root file system and switches to it.
set -e

/busybox mkdir -p /dev /root
/busybox mount -t devtmpfs devtmpfs /dev
for module in /modules/*; do
  /busybox insmod "$module" || true # The CPU may lack the instructions of an optional module.
done
/busybox mount -t ext4 /dev/vda /root
/busybox cp -R /overlay/. /root
/busybox mkdir -p /root/dev
/busybox mount --move /dev /root/dev
exec /busybox switch_root /root /init
