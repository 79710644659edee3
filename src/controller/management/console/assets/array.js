// The console of one array: sign-in, polling and the commands.

import { createCharts } from "./charts.js";
import { ArrayClient } from "./client.js";
import {
  createBadge,
  createElement,
  createNotice,
  refreshPeriodically,
  setContent,
} from "./dom.js";
import * as panels from "./panels.js";
import * as snapshots from "./snapshots.js";

const refreshIntervalMs = 1000;
const partnerCheckIntervalMs = 5000;
const snapshotRefreshIntervalMs = 5000;
const timelineDurationMs = 300_000;
const tokenKey = "dyad-token";

const getElement = (id) => document.getElementById(id);
const createLink = (origin) => createElement("a", { href: origin, target: "_blank" }, origin);
const main = document.querySelector("main");

// Null while signed out.
let session = null;

function setToken(token) {
  if (token) {
    sessionStorage.setItem(tokenKey, token);
    session = { client: new ArrayClient(token), status: null, role: null, samples: [], events: [] };
  } else {
    sessionStorage.removeItem(tokenKey);
    session = null;
  }
  main.hidden = true;
  getElement("sign-in").hidden = session !== null;
  getElement("sign-out").hidden = session === null;
  for (const id of ["state", "source", "connection-error", "command-error", "snapshot-error"]) {
    setContent(id);
  }
}

function renderUpgrade(upgrade, isReadOnly) {
  setContent("upgrade-summary", panels.summarizeUpgrade(upgrade));
  setContent("upgrade", panels.createUpgradeProgress(upgrade));
  const canResume = upgrade.paused || upgrade.phase === "failed";
  const canRollBack = upgrade.source && !["rolling-back", "rolled-back"].includes(upgrade.phase);
  getElement("pause").disabled = isReadOnly || !upgrade.in_progress || upgrade.paused;
  getElement("resume").disabled = isReadOnly || !canResume;
  getElement("rollback").disabled = isReadOnly || !canRollBack;
}

function renderSnapshots(lists, matchesFilter, isReadOnly) {
  getElement("data-protection").hidden = !lists;
  if (lists) {
    const [latest, schedules, deletedVolumes] = lists.map((list) => list.filter(matchesFilter));
    setContent("snapshots", snapshots.createSnapshotTable(latest, isReadOnly));
    setContent("schedules", snapshots.createScheduleTable(schedules));
    setContent("deleted-volumes", snapshots.createDeletedVolumeTable(deletedVolumes, isReadOnly));
    getElement("take-snapshot").querySelector("button").disabled = isReadOnly;
  }
}

function renderSession() {
  const { status, role, samples, events } = session;
  const filter = getElement("filter").value.trim().toLowerCase();
  const matchesFilter = ({ name }) => name.toLowerCase().includes(filter);
  const createController = (controller) => panels.createController(controller, status.volumes);

  // Releases before 2.0.0 report no health.
  document.title = `${status.name}: ${status.health ?? status.state}`;
  setContent("name", status.name);
  setContent("state", status.health ? createBadge(status.health) : null, createBadge(status.state));
  setContent("source", `Reported by controller ${status.reported_by}`, role && `, ${role} token`);
  setContent("notices", panels.createNotices(status));
  setContent("figures", panels.createFigures(status));
  setContent("controllers", status.controllers.map(createController));
  setContent("charts", createCharts(samples, events));
  renderUpgrade(status.upgrade, role === "read-only" || role === "provisioner");
  setContent("events", panels.createEventTable(events));
  setContent("volumes", panels.createVolumeTable(status.volumes.filter(matchesFilter)));
  const hosts = status.hosts.filter(matchesFilter);
  setContent("hosts", panels.createHostTable(hosts, status.controllers));
  renderSnapshots(session.snapshotLists, matchesFilter, role === "read-only");
  setContent("connection-error");
  main.hidden = main.inert = false;
}

function renderFailure(error) {
  if (error.code === "unauthenticated") {
    setToken(null);
    setContent("connection-error", createNotice("error", "Sign-in failed:", error.message));
    return;
  }
  const links = session.client.origins.map(createLink);
  const advice =
    "The figures below are outdated. If a controller is running, open it once so that the " +
    "browser accepts its certificate:";
  const title = `No controller answers (${error.message}).`;
  setContent("connection-error", createNotice("error", title, advice, links));
  setContent("state", createBadge("unreachable"));
  document.title = `${session.status?.name ?? "Dyad"}: unreachable`;
  main.inert = true;
}

// A controller's timeline begins at its boot, so older samples from its partner are kept.
function mergeSamples(known, received) {
  if (received.length === 0) {
    return known;
  }
  const startMs = received.at(-1).time_ms - timelineDurationMs;
  const isOlder = ({ time_ms }) => time_ms >= startMs && time_ms < received[0].time_ms;
  return [...known.filter(isOlder), ...received];
}

async function updateSnapshotLists(target) {
  if (target.status.format_level < 4) {
    target.snapshotLists = null;
  } else if (!(performance.now() < target.snapshotRefreshTimeMs)) {
    target.snapshotRefreshTimeMs = performance.now() + snapshotRefreshIntervalMs;
    const [latest, schedules, deleted] = await Promise.all(
      [`snapshots?${snapshots.listQuery}`, "schedules", "deleted-volumes"].map((path) =>
        target.client.fetchOptionalDocument(`/v1/${path}`),
      ),
    );
    if (latest && schedules && deleted) {
      target.snapshotLists = [latest.snapshots, schedules.schedules, deleted.volumes];
    }
  }
}

async function updateSession(target) {
  const { client, commandFailure } = target;
  target.status = await client.fetchStatus();
  // Only a status that was requested after the failure can show that it is outdated.
  const isSameFailure = commandFailure && commandFailure === session?.commandFailure;
  if (isSameFailure && commandFailure.revision !== target.status.upgrade.revision) {
    target.commandFailure = null;
    setContent("command-error");
  }
  const [timeline, log] = await Promise.all([
    client.fetchOptionalDocument("/v1/timeline"),
    client.fetchOptionalDocument("/v1/events?limit=100"),
  ]);
  target.samples = mergeSamples(target.samples, timeline?.samples ?? []);
  target.events = log?.events ?? target.events;
  await updateSnapshotLists(target);
  target.role ??= (await client.fetchOptionalDocument("/v1/ping"))?.role ?? null;
}

async function refresh() {
  const target = session;
  if (target === null) {
    return;
  }
  // The user may sign out while a request is outstanding.
  try {
    await updateSession(target);
    if (session === target) {
      renderSession();
    }
  } catch (error) {
    if (session === target) {
      renderFailure(error);
    }
  }
}

// A browser accepts a self-signed certificate for one address at a time. The user must learn of
// that before a takeover.
async function checkPartnerAccess() {
  const origin = session?.status && (await session.client.findUnreachableOrigin(session.status));
  const title = "This browser cannot reach the other controller.";
  const advice = "To follow a takeover, open it once and accept its certificate:";
  const shouldWarn = origin && !main.inert;
  const notice = shouldWarn ? createNotice("info", title, advice, createLink(origin)) : null;
  setContent("partner-access", notice);
}

// The command applies only to the images of `displayedUpgrade`, on which the user decided. That
// document's own revision would be too strict, because each note and each resume changes it.
async function sendUpgradeCommand(command, displayedUpgrade = session.status.upgrade) {
  const target = session;
  const { client } = target;
  let { revision } = displayedUpgrade;
  setContent("command-error");
  try {
    const { upgrade } = await client.fetchStatus();
    revision = upgrade.revision;
    if (["source", "target"].some((key) => upgrade[key]?.id !== displayedUpgrade[key]?.id)) {
      throw new Error("Another command has changed the array's firmware meanwhile.");
    }
    const path = `/v1/upgrade/${command}?if_revision=${encodeURIComponent(revision)}`;
    renderUpgrade(await client.sendChange(path), false);
  } catch (error) {
    target.commandFailure = { revision };
    const title = `The ${command} command failed:`;
    setContent("command-error", createNotice("error", title, error.message));
  }
}

async function sendSnapshotCommand({ path, method, body }) {
  const target = session;
  setContent("snapshot-error");
  try {
    await target.client.sendChange(path, method, body);
  } catch (error) {
    setContent("snapshot-error", createNotice("error", "The command failed:", error.message));
  }
  target.snapshotRefreshTimeMs = 0;
}

getElement("take-snapshot").addEventListener("submit", (event) => {
  event.preventDefault();
  const { snapshot, volumes } = event.target.elements;
  const body = { name: snapshot.value.trim(), volumes: volumes.value.match(/[^\s,]+/g) };
  sendSnapshotCommand({ path: "/v1/snapshots", body });
});
getElement("data-protection").addEventListener("click", ({ target: { dataset } }) => {
  const request = dataset.command && snapshots.askForRequest(dataset);
  if (request) {
    sendSnapshotCommand(request);
  }
});
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(getElement("token").value.trim());
  event.target.reset();
  refresh();
});
getElement("sign-out").addEventListener("click", () => {
  setToken(null);
  location.reload(); // Discards the array's data.
});
getElement("filter").addEventListener("input", renderSession);
getElement("pause").addEventListener("click", () => sendUpgradeCommand("pause"));
getElement("resume").addEventListener("click", () => sendUpgradeCommand("resume"));
getElement("rollback").addEventListener("click", () => {
  const { name, upgrade } = session.status;
  if (confirm(`Roll array ${name} back to firmware ${upgrade.source.version}?`)) {
    sendUpgradeCommand("rollback", upgrade);
  }
});

setToken(sessionStorage.getItem(tokenKey));
refreshPeriodically(refresh, refreshIntervalMs);
refreshPeriodically(checkPartnerAccess, partnerCheckIntervalMs);
