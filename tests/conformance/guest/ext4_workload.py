"""fio with verification, on an ext4 file system in the guest."""

from conformance.guest.linux_guest import Guest
from lab_harness import wait_until

# Two files of different sizes, so that one fio process runs while the other restarts.
FILE_SIZES = ["2m", "3m"]

# Each pass has its own pattern, so a block from an earlier pass fails verification. 64 KiB writes
# use R2T. The rate limit keeps the emulated guest's CPU use low.
FIO_COMMAND = (
    "fio --name=verify --thread --filename=/mnt/$size --size=$size --rw=randwrite --direct=1"
    " --ioengine=libaio --iodepth=2 --bssplit=4k/80:16k/15:64k/5 --rate_iops=60 --fsync=32"
    " --randseed=$pass --verify=pattern --verify_pattern=$(printf 0x%08x $pass)%o --verify_fatal=1"
)


class Ext4Workload:
    def __init__(self, guest: Guest, disk: str) -> None:
        self._guest = guest
        self._disk = disk

    def start_io(self) -> None:
        self._guest.run_command(f"mke2fs -q -t ext4 -b 4096 {self._disk}; mount {self._disk} /mnt")
        self._guest.run_command("fio --version")  # Loading fio must not count as progress.
        for size in FILE_SIZES:
            self._guest.run_command(f"""
                size={size} pass=0
                (
                  trap 'touch /run/$size.exited' EXIT
                  until [ -e /run/stop ]; do
                    pass=$((pass + 1))
                    {FIO_COMMAND} >/run/$size.log 2>&1
                  done
                  echo $pass >/run/$size.last_pass
                ) >/dev/null 2>&1 &
            """)
        self.wait_for_progress()

    def wait_for_progress(self, io_kib: int = 2048) -> None:
        expected_kib = self._read_io_kib() + io_kib
        wait_until(lambda: self._read_io_kib() >= expected_kib, "I/O in the guest", timeout=180)

    def stop_and_verify(self) -> None:
        """Checks that every pass succeeded, and that the last is intact after a new mount."""
        self._guest.run_command(f"""
            touch /run/stop
            for size in {" ".join(FILE_SIZES)}; do
              until [ -e /run/$size.exited ]; do sleep 0.5; done
              cat /run/$size.log /run/$size.last_pass
            done
            fstrim /mnt
            umount /mnt
            e2fsck -fn {self._disk}
            mount {self._disk} /mnt
            for size in {" ".join(FILE_SIZES)}; do
              pass=$(cat /run/$size.last_pass)
              {FIO_COMMAND} --verify_only --rate_iops=0
            done
            umount /mnt
        """)

    def _read_io_kib(self) -> int:
        """Returns the KiB that the guest has read and written. Raises if fio has failed."""
        fields = self._guest.run_command("""
            sleep 0.5
            for marker in /run/*.exited; do
              [ ! -e $marker ] || { cat /run/*.log; exit 1; }
            done
            grep -E "^pgpg(in|out) " /proc/vmstat
        """).split()
        return int(fields[1]) + int(fields[3])
