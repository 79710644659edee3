"""`dyad export`, `dyad apply` and `dyad fleet apply`, on real processes."""

import json
import tomllib

from access_harness import create_client
from api_harness import send_request
from conformance.iscsi.client import HOST_IQN
from lab_harness import DYAD, Lab, run_program
from manual_harness import read_code_blocks
from system.fleet.fleet_commands import Fleet

HOST_NQN = "nqn.2025-01.com.example:db1"
VOLUME_TEXT = 'version = 1\n# Größe\n[[volume]]\nname = "ledger"\nsize = "8MiB"\n'
HOST_TEXT = f'[[host]]\nname = "db1"\nnqn = "{HOST_NQN}"\n'
MAPPED_TEXT = VOLUME_TEXT + HOST_TEXT + 'volumes = ["ledger"]\n'


def write_file(tmp_path, text):
    path = tmp_path / "array.toml"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return path


def export_text(lab):
    return lab.run_command("export").stdout


def export_objects(lab):
    """Returns the export, without the order of its tables and lists."""
    return {
        (kind, table["name"]): {
            key: sorted(value) if isinstance(value, list) else value for key, value in table.items()
        }
        for kind, tables in tomllib.loads(export_text(lab)).items()
        if kind != "version"
        for table in tables
    }


def list_actions(changes):
    return [f"{change['action']} {change['kind']} {change['name']}" for change in changes]


def clear_array(lab, tmp_path):
    lab.run_command("apply", write_file(tmp_path, "version = 1"), "--prune")
    assert export_text(lab) == "version = 1\n"


def test_the_manual_runs_as_written(lab, tmp_path):
    lab.create()
    (block,) = read_code_blocks("configuration", "Configuration files")
    output = lab.run_script(block, cwd=tmp_path).stdout
    assert "create volume ledger: 64 MiB\n" in output
    assert output.endswith("No changes.\n")
    assert lab.run_json("host", "luns", "db2") == {"ledger": 10}
    (block,) = read_code_blocks("configuration", "Pruning")
    assert "delete volume scratch: kept for 1d\n" in lab.run_script(block, cwd=tmp_path).stdout


def test_export_reproduces_an_array_without_its_secrets(make_lab, tmp_path):
    source, target = make_lab("source"), make_lab("target")
    source.create()
    target.create(volumes=1)
    secret_path = tmp_path / "secret"
    secret_path.write_text("a-secret-of-the-host")
    secret_path.chmod(0o600)
    for command in (
        "volume delete vol1 --force",
        "volume limit vol2 --iops 500 --bandwidth 12345678",
        f"host add db1 --iqn {HOST_IQN}-db1",
        f"host set-chap db1 --user db1 --secret-file {secret_path}",
        "host map db1 vol2 --lun 200 --read-only",
        "host-group create cluster db1",
        "host-group map cluster vol3",
        "schedule create daily vol3 vol4 --every 1d --retain 7d",
    ):
        source.run_command(*command.split())
    text = export_text(source)
    assert "a-secret" not in text + source.run_command("export", "--json").stdout
    clear_array(target, tmp_path)
    path = write_file(tmp_path, text)
    assert source.run_json("apply", path, "--prune")["outcome"] == "unchanged"

    plan = target.run_json("apply", path, "--dry-run")
    assert export_text(target) == "version = 1\n"
    assert target.run_json("apply", path) == plan | {"outcome": "applied"}
    target.inject_fault("kill", "a")
    target.wait_for_state("solo")
    assert export_objects(target) == export_objects(source)
    assert export_objects(target)["host", "db1"]["requires_chap"]
    assert target.run_json("host", "luns", "db1") == source.run_json("host", "luns", "db1")


def test_encoding_of_a_file_changes_neither_its_plan_nor_its_error(lab, tmp_path):
    lab.create()
    expected_plan = lab.run_json("apply", write_file(tmp_path, MAPPED_TEXT), "--dry-run")
    assert len(expected_plan["changes"]) == 3
    original_text = export_text(lab)
    for encoding in ("utf-8", "utf-16-le", "utf-16-be"):
        for bom, newline, end in [("", "\n", ""), ("\ufeff", "\r\n", "\r\n"), ("", "\r\n", "")]:
            text = bom + newline.join(MAPPED_TEXT.splitlines()) + end
            path = write_file(tmp_path, text.encode(encoding))
            assert lab.run_json("apply", path, "--dry-run") == expected_plan, (encoding, bom)
            write_file(tmp_path, text.replace('["ledger"]', '["legder"]').encode(encoding))
            lab.expect_failure(f"{path}:9: volume 'legder'", "apply", path)
    for contents, message in [
        (b"", "missing required key 'version'"),
        (MAPPED_TEXT.encode("utf-16")[:-1], "array.toml:9: invalid UTF-16"),
        (MAPPED_TEXT.encode("latin-1"), "array.toml:"),
    ]:
        lab.expect_failure(message, "apply", write_file(tmp_path, contents), "--prune")
    assert export_text(lab) == original_text
    result = lab.run_script("dyad apply - --json", input=MAPPED_TEXT)
    assert json.loads(result.stdout)["changes"] == expected_plan["changes"]


def test_pruning_respects_roles_connected_hosts_and_locks(lab, tmp_path):
    lab.create()
    client = create_client(lab, "automation", "--role", "provisioner")
    clear_array(lab, tmp_path)
    client.run_command("apply", write_file(tmp_path, MAPPED_TEXT))
    mapped_text = export_text(lab)
    path = write_file(tmp_path, MAPPED_TEXT.replace("volumes =", "read_only_volumes ="))
    client.expect_failure("needs the role admin", "apply", path)
    schedule = '[[schedule]]\nname="s"\nvolumes="ledger"\nevery="1h"\nretain="1h"\nlocked=true'
    client.expect_failure("role admin", "apply", write_file(tmp_path, VOLUME_TEXT + schedule))

    path = write_file(tmp_path, "version = 1\n" + HOST_TEXT)
    plan = client.run_json("apply", path)
    assert plan["outcome"] == "unchanged"
    assert list_actions(plan["prunable"]) == ["unmap host db1", "delete volume ledger"]
    client.expect_failure("--prune needs the role admin", "apply", path, "--prune")
    with lab.run_load("load", "rw=randrw rate_iops=200", f"--host-nqn={HOST_NQN}") as history:
        lab.expect_failure("is connected", "apply", path, "--prune", "--dry-run")
        lab.expect_failure("is connected", "apply", path, "--prune")
    run_program(DYAD, "check", history)
    lab.run_command("snapshot", "create", "audit", "ledger", "--retain", "1h", "--locked")
    lab.expect_failure("is locked", "apply", path, "--prune", "--force")
    assert export_text(lab) == mapped_text


def test_retried_request_does_not_undo_a_later_change(lab):
    lab.create()
    body = lab.run_json("export")
    request = ("POST", "/v1/configuration?prune=true", body, {"Idempotency-Key": "first"})
    assert send_request(lab, "a", *request)[1]["outcome"] == "unchanged"
    lab.run_command("volume", "create", "later", "--size", "1MiB")
    lab.run_command("volume", "resize", "vol1", "--size", "32MiB")
    assert send_request(lab, "b", *request)[1]["outcome"] == "repeated"
    assert ("volume", "later") in export_objects(lab)


def test_dry_run_refuses_what_the_format_level_lacks(lab, tmp_path):
    lab.create(format_level=3)
    path = write_file(tmp_path, MAPPED_TEXT.replace("volumes =", "read_only_volumes ="))
    for flags in ([], ["--dry-run"]):
        lab.expect_failure("format level 4", "apply", path, *flags)
    plan = lab.run_command("apply", write_file(tmp_path, MAPPED_TEXT), "--prune").stdout
    assert "delete volume vol1: its data is destroyed at once" in plan


def test_largest_array_is_applied_and_exported_without_a_takeover(lab, tmp_path):
    lab.create(volumes=1)
    text = "version = 1\n"
    for index in range(1024):
        text += f'[[volume]]\nname = "vol{index + 1}"\nsize = "16MiB"\nblock_size = 4096\n'
    for index in range(256):
        volumes = [f"vol{(4 * index + offset) % 1024 + 1}" for offset in range(64)]
        text += f'[[host]]\nname = "h{index}"\niqn = "{HOST_IQN}-{index}"\nvolumes = {volumes}\n'
    lab.run_command("pool", "set", "--overcommit", "on")
    takeover_count = lab.get_status()["takeover_count"]
    lab.run_command("apply", write_file(tmp_path, text), "--prune")
    assert len(export_objects(lab)) == 1024 + 256
    path = write_file(tmp_path, export_text(lab))
    assert lab.run_json("apply", path, "--prune")["outcome"] == "unchanged"
    assert lab.get_status()["takeover_count"] == takeover_count


def test_fleet_changes_no_array_if_one_refuses_the_file(lab, tmp_path):
    lab.create(arrays=3, cache_size="8MiB")
    fleet = Fleet(lab.directory)
    Lab(lab.directory / "array2").run_command("volume", "create", "ledger", "--size", "9MiB")
    path = write_file(tmp_path, MAPPED_TEXT)

    def list_outcomes(*flags, expected_exit_code=0):
        reply = fleet.run_json("apply", path, *flags, expected_exit_code=expected_exit_code)
        return [array["outcome"] for array in reply["arrays"]]

    result = fleet.run_command("apply", path, check=False)
    assert f"array2: failed: {path}:5: cannot shrink" in result.stdout
    assert "none was changed" in result.stderr
    assert list_outcomes("--dry-run", expected_exit_code=1) == ["planned", "failed", "planned"]
    assert list_outcomes("--exclude", "array2") == ["applied"] * 2
    write_file(tmp_path, MAPPED_TEXT.replace("8MiB", "9MiB"))
    assert list_outcomes("--dry-run") == ["planned"] * 3
    assert list_outcomes() == ["applied"] * 3
    assert list_outcomes() == ["unchanged"] * 3
