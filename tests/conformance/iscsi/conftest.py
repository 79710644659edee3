import pytest

from conformance.iscsi.client import HOST_IQN, OTHER_HOST_IQN


@pytest.fixture
def status(lab):
    """Starts `lab` with two iSCSI hosts, and returns its status. LUN 0 is on controller a."""
    lab.create(volumes=2, block_size=512, cores=2, host_iqn=[HOST_IQN, OTHER_HOST_IQN])
    return lab.wait_until_balanced()
