"""The web console and the fleet grid in Chromium.

Each test leaves screenshots in its temporary directory: see pytest's --basetemp.
"""

import os
import re
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from api_harness import load_profile, read_token, send_request
from firmware_images import NEW_VERSION, pack_image
from lab_harness import (
    CURRENT_IMAGE,
    DYAD,
    PREVIOUS_IMAGE,
    run_fleet_console,
    run_program,
    wait_until,
)
from system.fleet.fleet_commands import Fleet

CHROMIUM_FLAGS = [
    "--headless",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1400,1470",
]
MARKUP = "\"'><img/src=x/onerror=alert(1)><script>alert(2)</script>&amp;"
# The array refuses markup in a volume's name. These are the worst names that it accepts.
VOLUME_NAMES = ["constructor", "javascript:alert.call", "W" * 64]
# So this script puts markup into the replies, as a defective controller might.
INJECT_MARKUP_SCRIPT = """
    const markup = arguments[0];
    const keys = ["name", "message", "firmware", "cause", "remedy", "failure"];
    Response.prototype.json = async function () {
        return JSON.parse(await this.text(), (key, value) => keys.includes(key) ? markup : value);
    };
"""


class Browser:
    def __init__(self, driver, screenshot_directory):
        self.driver = driver
        self.screenshot_directory = screenshot_directory

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def list_texts(self, selector):
        """Reads all matches in one step, since the page replaces its elements."""
        script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)"
        return self.driver.execute_script(script, selector)

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in "".join(self.list_texts(selector)), f"'{text}' in {selector}")

    def sign_in(self, lab, token):
        self.driver.get(f"https://{load_profile(lab)['controller']['a']['management_address']}/")
        self.find_element("#token").send_keys(token + "\n")

    def click_when_enabled(self, selector):
        element = self.find_element(selector)
        wait_until(
            lambda: element.is_displayed() and element.is_enabled(), f"{selector} to be enabled"
        )
        element.click()

    def save_screenshot(self, name):
        self.driver.save_screenshot(str(self.screenshot_directory / f"{name}.png"))


@pytest.fixture(scope="module")
def driver():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    options.accept_insecure_certs = True
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    for flag in CHROMIUM_FLAGS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as chrome:
        yield chrome


@pytest.fixture
def browser(driver, tmp_path):
    """Fails after a script error or a violation of the content security policy."""
    yield Browser(driver, tmp_path)
    driver.get("about:blank")
    assert [entry for entry in driver.get_log("browser") if entry["source"] != "network"] == []


def test_console_follows_a_takeover_from_the_controller_that_served_it(lab, browser):
    lab.create(volumes=12)
    with lab.run_load("load", "rw=randrw bs=4k iodepth=16 rate_iops=200,300") as history:
        browser.sign_in(lab, read_token(lab))
        browser.wait_for_text("#state", "redundant")
        browser.wait_for_text("#charts", "Operations per second")

        lab.inject_fault("kill", "a")
        browser.wait_for_text("#state", "solo")
        browser.wait_for_text("#source", "Reported by controller b")
        browser.wait_for_text("#notices", "Restart or replace controller a")
        browser.wait_for_text("#events", "host_retry")
        browser.wait_for_text("#charts .event text", "takeover")
        assert len(browser.list_texts("#controller-b .marker.solo")) == 12
        assert len(browser.list_texts("#hosts td:nth-child(3) .marker.missing")) == 2
        browser.save_screenshot("takeover")

        lab.inject_fault("restart", "a")
        browser.wait_for_text("#state", "redundant")
    run_program(DYAD, "check", history)

    lab.inject_fault("kill", "both")
    browser.wait_for_text("#state", "unreachable")
    browser.save_screenshot("unreachable")


def test_console_shows_hostile_names_as_text(lab, browser):
    lab.create()
    refusal = lab.run_command("volume", "create", MARKUP, "--size=1MiB", check=False)
    assert "invalid volume name" in refusal.stderr
    for name in VOLUME_NAMES:
        lab.run_command("volume", "create", name, "--size=1MiB")
    lab.run_command("host", "add", "db1", "--nqn", f"nqn.2025-01.{MARKUP}")

    browser.sign_in(lab, read_token(lab))
    browser.wait_for_text("#hosts", MARKUP)
    assert browser.list_texts("#volumes td:first-child")[-3:] == VOLUME_NAMES
    browser.save_screenshot("accepted-names")

    browser.driver.execute_script(INJECT_MARKUP_SCRIPT, MARKUP)
    lab.inject_fault("kill", "a")
    browser.wait_for_text("#state", "solo")
    for selector in ["#name", "#notices", "#controllers", "#upgrade", "#events", "#volumes"]:
        browser.wait_for_text(selector, MARKUP)
    assert browser.list_texts("h1 *, main img, body script") == []
    browser.save_screenshot("injected-names")


def test_console_takes_restores_and_deletes_snapshots_and_undeletes_a_volume(lab, browser):
    lab.create()
    lab.run_command("schedule", "create", "daily", "vol3", "--every=1d", "--retain=7d", "--locked")
    lab.run_command("volume", "delete", "vol4")
    browser.sign_in(lab, read_token(lab))
    browser.wait_for_text("#schedules", "7 d, locked")
    browser.find_element("#take-snapshot [name=snapshot]").send_keys("pair")
    browser.find_element("#take-snapshot [name=volumes]").send_keys("vol1 vol2\n")
    browser.wait_for_text("#snapshots", "vol1, vol2")
    assert not browser.find_element("[data-command=delete][data-target='daily.1']").is_enabled()

    browser.find_element("[data-command=clone][data-target='vol1@pair']").click()
    browser.driver.switch_to.alert.accept()
    browser.driver.switch_to.alert.send_keys("copy")
    browser.driver.switch_to.alert.accept()
    browser.wait_for_text("#volumes", "copy")
    browser.find_element("[data-command=restore][data-target=pair]").click()
    browser.driver.switch_to.alert.accept()
    browser.wait_for_text("#snapshots", "before-restore.1")
    browser.save_screenshot("snapshots")

    browser.find_element("[data-command=delete][data-target=pair]").click()
    browser.driver.switch_to.alert.accept()
    wait_until(lambda: "pair" not in browser.list_texts("#snapshots .text"), "the deletion")
    browser.find_element("[data-command=undelete]").click()
    browser.wait_for_text("#volumes", "vol4")


def test_console_shows_nothing_for_a_wrong_token(lab, browser):
    lab.create()
    browser.sign_in(lab, "0" * 64)
    browser.wait_for_text("#connection-error", "Sign-in failed")
    assert browser.find_element("#token").is_displayed()
    assert browser.list_texts("td") == []


def test_console_warns_if_the_browser_cannot_reach_the_partner(lab, browser):
    lab.create()
    address = load_profile(lab)["controller"]["b"]["management_address"]
    browser.driver.execute_cdp_cmd("Network.enable", {})
    browser.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": [f"https://{address}/*"]})
    browser.sign_in(lab, read_token(lab))
    browser.wait_for_text("#partner-access", address)

    browser.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": []})
    wait_until(lambda: browser.list_texts("#partner-access") == [""], "the warning to end")


def test_console_resumes_pauses_and_rolls_back_an_upgrade(lab, browser, tmp_path):
    lab.create(firmware=CURRENT_IMAGE)
    old_version = lab.get_status()["controllers"][0]["firmware"]
    lab.run_command("token", "create", "viewer", "--read-only", "--output", tmp_path / "token")
    browser.sign_in(lab, (tmp_path / "token").read_text().strip())
    browser.wait_for_text("#source", "read-only token")
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--pause-at=restore-paths")
    browser.wait_for_text("#upgrade [aria-current=step]", "restore-paths")
    browser.wait_for_text("#controllers", NEW_VERSION)
    assert browser.list_texts("main button:enabled") == []
    browser.save_screenshot("upgrade")
    browser.find_element("#sign-out").click()
    browser.sign_in(lab, read_token(lab))

    # A host with paths only to the other controller keeps the upgrade from restarting it.
    controllers = lab.get_status()["controllers"]
    (portals,) = [
        entry["nvme_portals"] for entry in controllers if entry["firmware"] == old_version
    ]
    with lab.run_load("load", "rw=randread rate_iops=10", "--portal", portals[0]):
        browser.wait_for_text("#notices", "have paths only to controller")
        browser.click_when_enabled("#resume")
        browser.click_when_enabled("#pause")
        lab.wait_for_status(lambda status: status["upgrade"]["paused"], "the upgrade to pause")

    browser.click_when_enabled("#rollback")
    browser.driver.switch_to.alert.accept()
    browser.wait_for_text("#upgrade-summary", "rolled-back")
    assert [entry["firmware"] for entry in lab.get_status()["controllers"]] == [old_version] * 2
    browser.save_screenshot("rolled-back")


def test_console_refuses_a_rollback_confirmed_for_other_firmware(lab, browser, tmp_path):
    lab.create(firmware=CURRENT_IMAGE)
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--wait")
    browser.sign_in(lab, read_token(lab))
    browser.click_when_enabled("#rollback")
    revision = lab.run_json("upgrade", "start", CURRENT_IMAGE, "--wait")["revision"]
    browser.driver.switch_to.alert.accept()
    browser.wait_for_text("#command-error", "has changed the array's firmware")
    assert lab.get_status()["upgrade"]["revision"] == revision

    lab.run_command("upgrade", "rollback")
    wait_until(lambda: browser.list_texts("#command-error") == [""], "the error to be removed")


def test_chart_has_a_gap_where_samples_are_missing(lab, browser):
    lab.create()
    browser.sign_in(lab, read_token(lab))
    script = """
        const { createCharts } = await import("/console/charts.js");
        const createSample = (time_ms) => new Proxy({ time_ms }, { get: (s, key) => s[key] ?? 1 });
        const [chart] = createCharts([0, 1000, 19000, 20000].map(createSample), []);
        return chart.querySelector("path").getAttribute("d").replace(/[^ML]/g, "");
    """
    assert browser.driver.execute_script(script) == "MLML"


def test_grid_marks_a_paused_upgrade_and_an_unanswered_query(lab, browser, tmp_path):
    lab.create(firmware=CURRENT_IMAGE)
    lab.run_command("upgrade", "start", pack_image(tmp_path), "--pause-at=restore-paths")
    inventory_path = tmp_path / "fleet.toml"
    inventory_path.write_text(f"[[array]]\nname = 'array0'\nprofile = '{lab.directory}'\n")
    with run_fleet_console(inventory_path) as address:
        browser.driver.get(address)
        browser.wait_for_text("#attention", "The upgrade is paused.")
        browser.wait_for_text("#versions .array.warning", "array0")
        browser.driver.execute_script("""
            const startTimer = setTimeout;
            window.setTimeout = (callback, _, ...values) => startTimer(callback, 0, ...values);
            window.fetch = () => new Promise(() => {});
        """)
        browser.wait_for_text("#connection-error", "still unanswered")


def test_failed_drive_and_its_rebuild_show_beside_a_previous_release(make_lab, browser, tmp_path):
    lab = make_lab("new")
    lab.create(drive_size="2GiB", cores=1, volumes=1, volume_size="128MiB")
    make_lab("old").create(firmware=PREVIOUS_IMAGE)
    fleet = Fleet(tmp_path)
    fleet.inventory.write_text(
        "".join(f"[[array]]\nname = '{name}'\nprofile = '{name}'\n" for name in ("new", "old"))
    )

    def get_metrics():
        return send_request(lab, "a", "GET", "/metrics")[1].decode()

    def wait_for_row(pattern):
        wait_until(lambda: re.search(pattern, fleet.run_command("status").stdout), pattern)

    wait_for_row(r"new +\S* +ok +redundant +2 ")
    wait_for_row(r"old +\S* +unknown +redundant +unknown +1\.3\.0 ")
    assert 'dyad_array_health{controller="a",health="ok"} 1' in get_metrics()
    lab.run_job("fill", "rw=write bs=128k")
    lab.wait_until_writes_are_destaged(128 * 8)

    # At this rate, the rebuild outlasts the checks of its progress.
    lab.set_drive_rate("100KB")
    lab.run_command("drive", "fail", "3")
    wait_for_row(r"new .* degraded +redundant +1 .* rebuild: .* at .*/s, .* ETA .*; Drive 3 was")
    assert [status["health"] for status in fleet.list_statuses()] == ["degraded", None]
    assert {
        'dyad_array_health{controller="a",health="ok"} 0',
        'dyad_array_health{controller="a",health="degraded"} 1',
        'dyad_drive_healthy{controller="a",drive="3"} 0',
        'dyad_pool_rebuilding{controller="a"} 1',
    } <= set(get_metrics().splitlines())
    assert "dyad_pool_rebuild_bytes_per_second{" in get_metrics()
    with run_fleet_console(fleet.inventory) as address:
        browser.driver.get(address)
        browser.wait_for_text("#versions .array.degraded", "new")
        browser.wait_for_text("#attention", "ETA")
        assert browser.list_texts("#summary .badge") == ["1 degraded", "1 redundant"]
        browser.save_screenshot("grid-rebuild")
    browser.sign_in(lab, read_token(lab))
    browser.wait_for_text("#notices", "Rebuild: ")
    assert browser.list_texts("#state .badge") == ["degraded", "redundant"]
    assert browser.list_texts("#figures div")[0] == "Tolerated drive failures1"
    browser.save_screenshot("rebuild")

    lab.set_drive_rate("0")
    wait_for_row(r"new .* degraded +redundant +2 .*  Drive 3 was failed by an operator")
    lab.run_command("drive", "replace", "3", "--wait")
    browser.wait_for_text("#state .ok", "ok")
    assert 'dyad_pool_rebuilding{controller="a"} 0' in get_metrics()


def test_grid_groups_arrays_by_version_and_follows_a_takeover(make_lab, browser, tmp_path):
    labs = [make_lab(f"array{index}") for index in range(2)]
    for lab in labs:
        lab.create(firmware=CURRENT_IMAGE)
    labs[1].run_command("upgrade", "start", pack_image(tmp_path), "--wait")
    inventory_path = tmp_path / "fleet.toml"
    inventory_path.write_text(
        "".join(
            f"[[array]]\nname = '{name}'\nprofile = '''{profile}'''\n"
            for name, profile in zip(VOLUME_NAMES, ["array0", "array1", MARKUP], strict=True)
        )
    )
    with run_fleet_console(inventory_path) as address:
        browser.driver.get(address.partition("#")[0])
        browser.wait_for_text("#connection-error", "Open the whole address")
        browser.driver.get(address)
        browser.wait_for_text("#summary", "2 ok")
        assert browser.list_texts("#versions h2")[1:] == [
            f"Firmware {NEW_VERSION}",
            "Firmware unknown",
        ]

        labs[0].inject_fault("kill", "a")
        browser.wait_for_text("#versions .array.solo", VOLUME_NAMES[0])
        browser.wait_for_text("#attention", MARKUP)
        assert browser.list_texts("main img, body script") == []
        browser.save_screenshot("grid")
    browser.wait_for_text("#connection-error", "No update")
