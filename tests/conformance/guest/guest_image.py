"""Builds a bootable guest from unmodified Debian packages, without installing them on the host.

As a program, it fills the cache for every kernel series.
"""

import dataclasses
import fcntl
import hashlib
import os
import platform
import shutil
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab_harness import BUILD_DIRECTORY

SOURCE_DIRECTORY = Path(__file__).resolve().parent
HOST_SETTINGS_DIRECTORY = SOURCE_DIRECTORY.parents[2] / "host-settings"
CACHE_DIRECTORY = BUILD_DIRECTORY / "guest"
IS_HOST_SUPPORTED = platform.machine() == "x86_64"

# The iSCSI tests use 6.1, since the smaller cloud kernel lacks the ALUA device handler.
KERNEL_METAPACKAGES = {"6.1": "linux-image-amd64", "6.12": "linux-image-6.12-cloud-amd64"}
PACKAGES = [
    *("busybox-static", "dash", "e2fsprogs", "fio", "kmod", "nftables", "nvme-cli", "udev"),
    *("multipath-tools", "open-iscsi", "postgresql-15", "python3", "util-linux"),
]
BOOT_MODULES = ["virtio_pci", "virtio_blk", "ext4"]
NVME_RULES_PATH = "overlay/etc/udev/rules.d/71-dyad-nvme.rules"
# The initramfs copies overlay/ into the root file system.
SOURCE_BY_INITRAMFS_PATH = {
    "init": SOURCE_DIRECTORY / "initramfs-init.sh",
    "overlay/init": SOURCE_DIRECTORY / "root-init.sh",
    "overlay/etc/multipath/conf.d/dyad.conf": HOST_SETTINGS_DIRECTORY / "dyad-multipath.conf",
    "overlay/etc/udev/rules.d/71-dyad-iscsi.rules": HOST_SETTINGS_DIRECTORY / "71-dyad-iscsi.rules",
    "overlay/usr/sbin/dyad-iscsi-login": HOST_SETTINGS_DIRECTORY / "dyad-iscsi-login",
    NVME_RULES_PATH: HOST_SETTINGS_DIRECTORY / "71-dyad-nvme.rules",
    "overlay/lib/udev/dyad-nvme-timeout": HOST_SETTINGS_DIRECTORY / "dyad-nvme-timeout",
    "overlay/usr/sbin/dyad-nvme-monitor": HOST_SETTINGS_DIRECTORY / "dyad-nvme-monitor",
}


@dataclasses.dataclass(frozen=True)
class GuestImage:
    kernel: Path
    initramfs: Path
    root_disk: Path


def build_guest_image(
    kernel_series: str, output_directory: Path, has_nvme_rules: bool = True
) -> GuestImage:
    """Builds an image for a key of KERNEL_METAPACKAGES.

    What comes from packages is cached. The repository's files are in the initramfs, which is
    written to output_directory. Without has_nvme_rules, NVMe paths keep Linux's I/O timeout. A
    running guest cannot drop the rules reliably: udev may still apply them after a reload.
    """
    cache_entry = fill_cache(kernel_series)
    initramfs = build_initramfs(cache_entry / "initramfs", output_directory, has_nvme_rules)
    return GuestImage(cache_entry / "vmlinuz", initramfs, cache_entry / "root.ext4")


def fill_cache(kernel_series: str) -> Path:
    """Returns the series' cache entry. Of several processes, one builds it and the others wait."""
    cache_key = hashlib.sha256(Path(__file__).read_bytes()).hexdigest()[:16]
    cache_entry = CACHE_DIRECTORY / f"linux-{kernel_series}" / cache_key
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with (CACHE_DIRECTORY / f"linux-{kernel_series}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not cache_entry.exists():
            shutil.rmtree(cache_entry.parent, ignore_errors=True)
            cache_entry.parent.mkdir()
            with tempfile.TemporaryDirectory(dir=cache_entry.parent) as work_directory:
                build_cache_entry(kernel_series, Path(work_directory)).rename(cache_entry)
    return cache_entry


def build_cache_entry(kernel_series: str, work_directory: Path) -> Path:
    root = work_directory / "root"
    for archive in download_packages(kernel_series, work_directory / "archives"):
        run_tool("dpkg-deb", "--extract", archive, root)
    (kernel,) = root.glob("boot/vmlinuz-*")
    kernel_release = kernel.name.removeprefix("vmlinuz-")
    run_tool("depmod", "--basedir", root, kernel_release)

    entry = work_directory / "entry"
    copy_boot_modules(root, kernel_release, entry / "initramfs" / "modules")
    shutil.copy(root / "bin/busybox", entry / "initramfs")
    kernel.rename(entry / "vmlinuz")
    run_tool("mke2fs", "-t", "ext4", "-O", "^has_journal", "-d", root, entry / "root.ext4", "2G")
    return entry


def download_packages(kernel_series: str, directory: Path) -> list[Path]:
    """Downloads PACKAGES with all their dependencies, and the kernel with none."""
    (directory / "partial").mkdir(parents=True)
    empty_status = directory.parent / "status"
    empty_status.touch()
    run_tool(
        *("apt-get", "install", "--download-only", "--yes", "--no-install-recommends"),
        *("-o", f"Dir::State::status={empty_status}", "-o", f"Dir::Cache={directory.parent}"),
        *("-o", f"Dir::Cache::archives={directory}"),
        *PACKAGES,
    )
    dependencies = run_tool("apt-cache", "depends", KERNEL_METAPACKAGES[kernel_series]).split()
    run_tool("apt-get", "download", dependencies[dependencies.index("Depends:") + 1], cwd=directory)
    return sorted(directory.glob("*.deb"))


def copy_boot_modules(root: Path, kernel_release: str, output_directory: Path) -> None:
    """Copies BOOT_MODULES and their dependencies, with names that sort in load order."""
    output_directory.mkdir(parents=True)
    load_commands = run_tool(
        *("modprobe", "--all", "--show-depends", "--config=/dev/null", f"--dirname={root}"),
        f"--set-version={kernel_release}",
        *BOOT_MODULES,
    )
    for index, load_command in enumerate(dict.fromkeys(load_commands.splitlines())):
        if load_command.startswith("insmod "):
            module = Path(load_command.removeprefix("insmod ").strip())
            shutil.copy(module, output_directory / f"{index:02}-{module.name}")


def build_initramfs(cached_files: Path, output_directory: Path, has_nvme_rules: bool) -> Path:
    tree = shutil.copytree(cached_files, output_directory / "initramfs")
    for name, source in SOURCE_BY_INITRAMFS_PATH.items():
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, tree / name)
    if not has_nvme_rules:
        (tree / NVME_RULES_PATH).unlink()
    names = "".join(f"{path.relative_to(tree)}\n" for path in sorted(tree.rglob("*")))
    archive = output_directory / "initramfs.cpio"
    run_tool("cpio", "--create", "--format=newc", "-O", archive, cwd=tree, input_text=names)
    return archive


def run_tool(*arguments: str | Path, cwd: Path | None = None, input_text: str = "") -> str:
    environment = {**os.environ, "LC_ALL": "C", "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin"}
    result = subprocess.run(
        arguments, cwd=cwd, env=environment, input=input_text, capture_output=True, text=True
    )
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


if __name__ == "__main__" and IS_HOST_SUPPORTED:
    with ThreadPoolExecutor() as executor:
        print(*executor.map(fill_cache, KERNEL_METAPACKAGES), sep="\n")
