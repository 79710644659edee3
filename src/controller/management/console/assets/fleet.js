// The grid of all arrays, by firmware version and health.

import {
  createBadge,
  createElement,
  createNotice,
  createTable,
  createText,
  refreshPeriodically,
  setContent,
} from "./dom.js";
import { formatNumber, formatRateAndEta, formatTime } from "./format.js";

const refreshIntervalMs = 1000;
const queryTimeoutMs = 120_000;
// A query of a large fleet can take longer than this, and still succeed.
const staleTimeoutMs = 10_000;
const main = document.querySelector("main");

// Returns [key, arrays] pairs in order of the key.
function groupArrays(arrays, getKey) {
  const keys = [...new Set(arrays.map(getKey))];
  keys.sort((left, right) => left.localeCompare(right, "en", { numeric: true }));
  return keys.map((key) => [key, arrays.filter((array) => getKey(array) === key)]);
}

// An unreachable array has no health, nor does one with a release before 2.0.0.
const getHealthOrState = (array) => array.health ?? array.state;

function createHealthCounts(arrays) {
  return groupArrays(arrays, getHealthOrState).map(([health, group]) =>
    createBadge(health, `${group.length} ${health}`),
  );
}

function createCell(array) {
  const hasWarning = array.state === "redundant" && array.cause;
  const attributes = {
    class: `array ${hasWarning ? "warning" : array.state} ${array.health ?? ""}`,
    title: [array.name, array.failure_domain, array.cause].filter(Boolean).join("\n"),
    ...(array.management_address && { href: `https://${array.management_address}/` }),
    target: "_blank",
  };
  return createElement(
    "a",
    attributes,
    createElement("strong", {}, array.name),
    array.health ? createElement("span", {}, array.health) : null,
    createElement("span", {}, array.state),
    array.upgrade_phase ? createElement("span", { class: "muted" }, array.upgrade_phase) : null,
  );
}

function createVersionPanel([versions, arrays]) {
  const title = createElement("h2", {}, `Firmware ${versions}`);
  return createElement(
    "section",
    { class: "panel" },
    createElement("div", { class: "heading" }, title, createHealthCounts(arrays)),
    createElement("div", { class: "arrays" }, arrays.map(createCell)),
  );
}

function createAttentionPanel(arrays) {
  const rows = arrays
    .filter((array) => array.cause || (array.health ?? "ok") !== "ok")
    .map((array) => [
      createText(array.name),
      createText(array.failure_domain),
      array.health ? createBadge(array.health) : "unknown",
      createBadge(array.state),
      formatNumber(array.tolerated_drive_failures),
      array.rebuild ? formatRateAndEta(array.rebuild) : "",
      createText(array.cause),
    ]);
  if (rows.length === 0) {
    return null;
  }
  const table = createTable(
    ["Array", "Failure domain", "Health", "State", "Tolerated drive failures", "Rebuild", "Cause"],
    rows,
  );
  return createElement(
    "section",
    { class: "panel" },
    createElement("h2", {}, "Arrays with a problem"),
    createElement("div", { class: "scrolling" }, table),
  );
}

async function fetchGrid() {
  const response = await fetch("/v1/grid", {
    headers: { Authorization: `Bearer ${location.hash.slice(1)}` },
    signal: AbortSignal.timeout(queryTimeoutMs),
  });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

function renderFailure(message) {
  const title = "No update from 'dyad fleet console':";
  setContent("connection-error", createNotice("error", title, message));
  setContent("summary");
  main.inert = true;
}

async function refresh() {
  const staleTimer = setTimeout(renderFailure, staleTimeoutMs, "The query is still unanswered.");
  try {
    const { arrays } = await fetchGrid();
    const formatVersions = (array) => array.versions.join(" and ") || "unknown";
    setContent("summary", createHealthCounts(arrays));
    setContent("source", `${arrays.length} arrays at ${formatTime(Date.now())} UTC`);
    setContent("attention", createAttentionPanel(arrays));
    setContent("versions", groupArrays(arrays, formatVersions).map(createVersionPanel));
    setContent("connection-error");
    main.inert = false;
  } catch (error) {
    renderFailure(error.message);
  } finally {
    clearTimeout(staleTimer);
  }
}

refreshPeriodically(refresh, refreshIntervalMs);
