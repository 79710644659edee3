import pytest

from conformance.guest.guest_image import IS_HOST_SUPPORTED, KERNEL_METAPACKAGES, build_guest_image
from conformance.guest.linux_guest import Guest


@pytest.fixture
def cpu_count():
    return 1


@pytest.fixture
def has_nvme_rules():
    return True


@pytest.fixture(params=KERNEL_METAPACKAGES, ids="linux-{}".format)
def guest(request, tmp_path, cpu_count, has_nvme_rules):
    """Returns a booted guest, once for each kernel series."""
    if not IS_HOST_SUPPORTED:
        pytest.skip("the guest is built from the host's packages, which must be for amd64")
    image = build_guest_image(request.param, tmp_path, has_nvme_rules)
    with Guest(image, tmp_path / "console.log", cpu_count) as booted_guest:
        yield booted_guest
        print(booted_guest.read_console_tail())  # pytest shows it if the test failed.
