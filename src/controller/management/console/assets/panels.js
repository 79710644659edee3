// Turns the API's documents into the panels of the console.

import {
  createBadge,
  createElement,
  createMarker,
  createNotice,
  createTable,
  createText,
} from "./dom.js";
import {
  formatDateTime,
  formatMilliseconds,
  formatNumber,
  formatRateAndEta,
  formatSize,
} from "./format.js";

function createDefinitions(valuesByTerm, attributes = {}) {
  return Object.entries(valuesByTerm).map(([term, value]) =>
    createElement("div", attributes, createElement("dt", {}, term), createElement("dd", {}, value)),
  );
}

function createCopyNotice(title, progress) {
  const { copied_bytes, remaining_bytes } = progress;
  const totalBytes = copied_bytes + remaining_bytes;
  return createNotice(
    "resyncing",
    `${title}: ${formatSize(copied_bytes)} of ${formatSize(totalBytes)}`,
    formatRateAndEta(progress),
    createElement("progress", { value: copied_bytes, max: totalBytes }),
  );
}

export function createNotices(status) {
  return [
    status.cause ? createNotice(status.state, status.cause, status.remedy) : null,
    status.resync ? createCopyNotice("Resync", status.resync) : null,
    status.pool?.rebuild ? createCopyNotice("Rebuild", status.pool.rebuild) : null,
    status.pool?.conversion ? createCopyNotice("Conversion", status.pool.conversion) : null,
    ...(status.warnings ?? []).map(({ cause, remedy }) => createNotice("warning", cause, remedy)),
  ];
}

function describeSpace({ format_level, pool, capacity_bytes, allocated_bytes }) {
  if (!(format_level >= 4)) {
    return { [`Allocated, of ${formatSize(capacity_bytes)}`]: formatSize(allocated_bytes) };
  }
  const { usable_bytes, used_bytes, snapshot_bytes, seconds_until_full } = pool;
  return {
    [`Used, of ${formatSize(usable_bytes)}`]: formatSize(used_bytes),
    "By snapshots": formatSize(snapshot_bytes),
    "Days until full": formatNumber(seconds_until_full && seconds_until_full / 86400),
  };
}

export function createFigures(status) {
  const figures = {
    "Tolerated drive failures": formatNumber(status.pool?.tolerated_drive_failures),
    "Op/s, last 10 s": formatNumber(status.io?.ops_per_second),
    "p99, last 10 s": formatMilliseconds(status.io?.latency_p99_ms),
    "Longest pause, last 10 s": formatMilliseconds(status.io?.longest_pause_ms),
    [`Dirty, of ${formatSize(status.cache_bytes)}`]: formatSize(status.dirty_bytes),
    "With a single copy": formatSize(status.single_copy_bytes),
    ...describeSpace(status),
  };
  return createDefinitions(figures, { class: "panel" });
}

function getControllerState({ online, serving, drained, safe_to_remove }) {
  if (!online || !serving) {
    return online ? "booting" : "offline";
  }
  if (drained) {
    return safe_to_remove ? "drained" : "draining";
  }
  return "online";
}

export function createController(controller, volumes) {
  const heading = createElement(
    "div",
    { class: "heading" },
    createElement("h2", {}, `Controller ${controller.slot}`),
    createBadge(getControllerState(controller)),
    createElement("span", { class: "muted trailing" }, controller.management_address),
  );
  const facts = createDefinitions({
    Firmware: controller.firmware,
    Volumes: controller.volume_count,
    "Host paths": controller.host_path_count,
    "Op/s": formatNumber(controller.io?.ops_per_second),
    Dirty: formatSize(controller.dirty_bytes),
  });
  const markers = volumes
    .filter((volume) => volume.owner === controller.slot)
    .map((volume) => createMarker(volume.state, `${volume.name}: ${volume.state}`));
  return createElement(
    "section",
    { class: "panel", id: `controller-${controller.slot}` },
    heading,
    createElement("dl", { class: "columns facts" }, facts),
    createElement("div", { class: "markers" }, markers),
  );
}

export function summarizeUpgrade({ phase, paused, source, target, controller }) {
  if (phase === "none") {
    return "No upgrade has run.";
  }
  const versions = [source?.version, target?.version].filter(Boolean).join(" to ");
  const details = [phase, controller && `controller ${controller}`, paused && "paused"];
  return `${versions}: ${details.filter(Boolean).join(", ")}`;
}

export function createUpgradeProgress(upgrade) {
  const steps = upgrade.steps
    .filter((step) => step !== "idle")
    .map((step) => createElement("li", { "aria-current": step === upgrade.step && "step" }, step));
  return [
    upgrade.in_progress ? createElement("ol", { class: "steps" }, steps) : null,
    upgrade.failure ? createNotice("error", "The upgrade failed:", upgrade.failure) : null,
    ...upgrade.obstacles.map(({ cause, remedy }) => createNotice("info", cause, remedy)),
  ];
}

function createEventRow(event) {
  const phases = Object.entries(event.phases_ms ?? {});
  const totalMs = phases.reduce((sum, [, durationMs]) => sum + durationMs, 0);
  const segments = phases.map(([name, durationMs]) => {
    const segment = createElement("span", { class: name, title: name });
    segment.style.width = `${(100 * durationMs) / totalMs}%`;
    return segment;
  });
  const legend = phases.map(([name, durationMs]) =>
    createElement("span", {}, createMarker(name, name), ` ${name} ${durationMs.toFixed(1)} ms`),
  );
  return [
    formatDateTime(event.time_ms),
    event.controller,
    createBadge(event.severity, event.kind),
    createText(event.message, createElement("div", { class: "badges muted" }, legend)),
    phases.length > 0 ? formatMilliseconds(event.pause_ms) : "",
    createElement("div", { class: "phases" }, segments),
  ];
}

export function createEventTable(events) {
  const headings = ["Time (UTC)", "Controller", "Kind", "Message", "Pause", "Phases"];
  return createTable(headings, events.map(createEventRow).reverse());
}

export function createVolumeTable(volumes) {
  const rows = volumes.map((volume) => [
    createText(volume.name),
    volume.nsid,
    formatSize(volume.size_bytes),
    formatSize(volume.used_bytes),
    formatSize(volume.snapshot_bytes),
    volume.owner ?? "none",
    volume.preferred_owner,
    createBadge(volume.state),
  ]);
  const headings = ["Name", "NSID", "Size", "Used", "Snapshots", "Owner", "Preferred", "State"];
  return createTable(headings, rows);
}

function createPathMarkers(host, controller) {
  const portals = [
    ...(host.nqn ? controller.nvme_portals : []),
    ...(host.iqn ? controller.iscsi_portals : []),
  ];
  const markers = portals.map((portal) => {
    const state = host.paths.some((path) => path.portal === portal) ? "live" : "missing";
    return createMarker(state, `${portal}: ${state}`);
  });
  return createElement("div", { class: "markers" }, markers);
}

export function createHostTable(hosts, controllers) {
  const rows = hosts.map((host) => [
    createText(host.name, createElement("div", { class: "muted" }, `${host.nqn} ${host.iqn}`)),
    host.volume_count,
    ...controllers.map((controller) => createPathMarkers(host, controller)),
  ]);
  return createTable(["Name", "Volumes", "Paths to a", "Paths to b"], rows);
}
