"""From format level 3, the drives hold the TLS key and the hosts' secrets only encrypted."""

import os
import re
import secrets
import shutil

from api_harness import send_request
from conformance.iscsi.client import HOST_IQN, get_url
from lab_harness import CURRENT_IMAGE, DYAD, PREVIOUS_IMAGE, run_program, wait_until
from upgrade_harness import ARRAY_OPTIONS, get_versions, wait_for_versions


def write_secret(path):
    path.touch(0o600)
    path.write_text(secrets.token_hex(16))
    return path


def set_chap_secret(lab):
    path = write_secret(lab.directory.with_name("chap-secret"))
    lab.run_command("host", "set-chap", "host1", "--user=db", "--secret-file", path)
    return path.read_text()


def list_accepting_slots(lab, chap_secret):
    environment = os.environ | {
        "LIBISCSI_CHAP_USERNAME": "db",
        "LIBISCSI_CHAP_PASSWORD": chap_secret,
    }
    status = lab.wait_until_balanced()
    commands = {slot: ["iscsi-inq", "-i", HOST_IQN, get_url(status, slot)] for slot in "ab"}
    return [
        slot
        for slot, command in commands.items()
        if run_program(*command, env=environment, check=False).returncode == 0
    ]


def is_in_store(lab, text):
    (store_path,) = lab.directory.rglob("reservations.mdb")
    return text.encode() in store_path.read_bytes()


def run_node_command(lab, *arguments, check=True):
    return run_program(
        DYAD, "node", *arguments, f"--config={lab.directory}/enclosure.toml", check=check
    )


def wait_for_secret_count(lab, count):
    paths = [lab.directory / f"{slot}.log" for slot in "ab"]
    text = f"value_count={count}"
    wait_until(lambda: all(text in path.read_text() for path in paths), f"both to log {text}")


def test_secrets_survive_activation_a_rotation_an_old_spare_and_a_rollback(lab, tmp_path):
    lab.create(firmware=PREVIOUS_IMAGE, format_level=2, host_iqn=HOST_IQN, **ARRAY_OPTIONS)
    first_secret = set_chap_secret(lab)
    assert is_in_store(lab, first_secret)
    lab.run_command("upgrade", "start", CURRENT_IMAGE, "--wait")
    lab.run_command("upgrade", "activate")
    assert not is_in_store(lab, first_secret)
    assert list_accepting_slots(lab, first_secret) == ["a", "b"]

    second_secret = set_chap_secret(lab)
    array_secret_path = write_secret(tmp_path / "array-secret")
    for step in ("stage-secret", "commit-secret"):
        run_node_command(lab, step, array_secret_path)
    versions = get_versions(lab.wait_until_balanced())
    lab.inject_fault("kill", "both")
    lab.inject_fault("restart", "a")
    lab.inject_fault("replace", "b", "--firmware", PREVIOUS_IMAGE)
    wait_for_versions(lab, versions)
    assert list_accepting_slots(lab, second_secret) == ["a", "b"]
    assert list_accepting_slots(lab, first_secret) == []
    assert not is_in_store(lab, second_secret)

    lab.run_command("upgrade", "rollback", "--wait")
    assert list_accepting_slots(lab, second_secret) == ["a", "b"]


def test_activation_of_level_4_verifies_the_operators_copy_of_the_secret(lab, tmp_path):
    def expect_refusal(cause, secret_path):
        lab.expect_failure(cause, "upgrade", "activate", "--secret-file", secret_path)

    lab.create(format_level=3, **ARRAY_OPTIONS)
    new_secret_path = write_secret(tmp_path / "array-secret")
    expect_refusal("needs a copy of the array secret", tmp_path / "missing")
    expect_refusal("yours differs from the array's", new_secret_path)
    status, reply = send_request(lab, "a", "POST", "/v1/upgrade/activate")
    assert status == 409 and "no secret_check_value" in reply["error"]["message"]

    run_node_command(lab, "stage-secret", new_secret_path)
    wait_for_secret_count(lab, 2)
    expect_refusal("a rotation is unfinished", lab.directory / "secret")
    assert lab.get_status()["format_level"] == 3
    run_node_command(lab, "commit-secret", new_secret_path)
    wait_for_secret_count(lab, 1)
    lab.wait_until_balanced()

    lab.run_command("upgrade", "activate")
    assert lab.get_status()["format_level"] == 4
    assert "secret_check_value" not in lab.run_command("audit").stdout


def test_array_whose_secret_was_lost_is_not_reset_and_serves_once_it_is_restored(lab, tmp_path):
    def restart_nodes():
        for node in ("enclosure", "both"):
            lab.inject_fault("restart", node)

    lab.create(**ARRAY_OPTIONS)
    history = lab.run_job("write", "rw=write bs=64k")
    lab.inject_fault("kill", "both")
    secret_path = lab.directory / "secret"
    secret = secret_path.read_text()
    write_secret(secret_path)
    restart_nodes()
    log_path = lab.directory / "a.log"
    wait_until(lambda: "restore the previous secret" in log_path.read_text(), "the remedy")
    result = run_node_command(lab, "reset-credentials", "--output", tmp_path / "new", check=False)
    assert "would destroy the keys of the volumes" in result.stderr

    secret_path.write_text(secret)
    restart_nodes()
    lab.wait_until_balanced()
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=64k"))


def test_level_3_array_whose_secret_was_lost_serves_after_a_reset_and_locks_out_chap_hosts(lab):
    lab.create(format_level=3, host_iqn=HOST_IQN, **ARRAY_OPTIONS)
    certificate_path = lab.directory / "certificate.pem"
    assert not is_in_store(lab, certificate_path.read_text())
    chap_secret = set_chap_secret(lab)
    history = lab.run_job("write", "rw=write bs=64k")
    reset_arguments = ["reset-credentials", "--output", certificate_path]
    assert "are readable" in run_node_command(lab, *reset_arguments, check=False).stderr

    lab.inject_fault("kill", "both")
    write_secret(lab.directory / "secret")
    lab.inject_fault("restart", "enclosure")
    lab.inject_fault("restart", "both")
    log_path = lab.directory / "a.log"
    wait_until(lambda: "dyad node reset-credentials" in log_path.read_text(), "the remedy")
    run_node_command(lab, *reset_arguments)
    assert list_accepting_slots(lab, chap_secret) == list_accepting_slots(lab, "sealed") == []
    assert list_accepting_slots(lab, set_chap_secret(lab)) == ["a", "b"]
    run_program(DYAD, "check", history, lab.run_job("read", "rw=read bs=64k"))


def test_reset_is_refused_during_a_rotation(lab, tmp_path):
    def run_on_node(node, *arguments, check=True):
        config_flag = f"--config={lab.directory}/{node}.toml"
        return run_program(DYAD, "node", *arguments, config_flag, check=check)

    lab.create(**ARRAY_OPTIONS)
    lab.stop()
    new_secret_path = write_secret(tmp_path / "array-secret")
    for node in ("enclosure", "a", "b"):
        secret_path = shutil.copy(lab.directory / "secret", lab.directory / f"{node}.secret")
        config_path = lab.directory / f"{node}.toml"
        setting = f"secret_file = '{secret_path}'"
        config_path.write_text(re.sub("secret_file.*", setting, config_path.read_text()))
        run_on_node(node, "stage-secret", new_secret_path)
        lab.inject_fault("restart", node)
    lab.wait_until_balanced()
    run_on_node("b", "commit-secret", new_secret_path)

    reset_arguments = ["reset-credentials", "--output", tmp_path / "certificate.pem"]
    assert "are readable" in run_on_node("a", *reset_arguments, check=False).stderr
    log_path = lab.directory / "b.log"
    wait_until(lambda: "value_count=1" in log_path.read_text(), "b to drop the old secret")
    (lab.directory / "a.secret.next").unlink()  # As on a controller that the rotation skipped.
    result = run_on_node("a", *reset_arguments, check=False)
    assert "controller b to have the same array secret" in result.stderr
    assert not (tmp_path / "certificate.pem").exists()
