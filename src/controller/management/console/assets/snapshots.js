// The panels of snapshots, schedules and deleted volumes, and their commands.

import { createBadge, createElement, createTable, createText } from "./dom.js";
import { formatDuration, formatSize } from "./format.js";

const listedVolumeCount = 4;
export const listQuery = `latest=100&max_volumes=${listedVolumeCount}`;

const formatTime = (time) => time?.replace("T", " ").slice(0, 19) ?? "never";

// setContent keeps a button that looks the same, so its attributes must determine its command.
function createButton(command, target, label, isDisabled) {
  const attributes = { "data-command": command, "data-target": target };
  return createElement("button", isDisabled ? { ...attributes, disabled: "" } : attributes, label);
}

function summarizeNames(names, totalCount = names.length) {
  const otherCount = totalCount - listedVolumeCount;
  const suffix = otherCount > 0 ? ` and ${otherCount} more` : "";
  return createText(names.slice(0, listedVolumeCount).join(", ") + suffix);
}

export function createSnapshotTable(snapshots, isReadOnly) {
  const rows = snapshots.map(({ name, kind, locked, volumes, ...snapshot }) => [
    createText(name),
    formatTime(snapshot.time),
    locked ? createBadge("info", `${kind}, locked`) : kind,
    formatTime(snapshot.expiry_time),
    formatSize(snapshot.used_bytes),
    summarizeNames(
      volumes.map((volume) => volume.name + (volume.deleted ? " (deleted)" : "")),
      snapshot.volume_count,
    ),
    createElement(
      "div",
      { class: "badges" },
      createButton("clone", `${volumes[0]?.name}@${name}`, "Clone", isReadOnly),
      createButton("restore", name, "Restore", isReadOnly),
      createButton("delete", name, "Delete", isReadOnly || locked),
    ),
  ]);
  return createTable(["Name", "Time (UTC)", "Kind", "Expires", "Used", "Volumes", ""], rows.reverse());
}

export function createScheduleTable(schedules) {
  const rows = schedules.map((schedule) => [
    createText(schedule.name, createElement("div", { class: "muted" }, schedule.failure ?? "")),
    formatDuration(schedule.interval_seconds),
    formatDuration(schedule.retention_seconds) + (schedule.locked ? ", locked" : ""),
    formatTime(schedule.next_time),
    summarizeNames(schedule.volumes),
  ]);
  return createTable(["Name", "Every", "Retention", "Next (UTC)", "Volumes"], rows);
}

export function createDeletedVolumeTable(volumes, isReadOnly) {
  const rows = volumes.map((volume) => [
    createText(volume.name),
    formatSize(volume.size_bytes),
    formatTime(volume.expiry_time),
    createButton("undelete", volume.uuid, "Undelete", isReadOnly),
  ]);
  return createTable(["Name", "Size", "Erased at (UTC)", ""], rows.reverse());
}

function askForClone(target) {
  const source = prompt("Clone which VOLUME@SNAPSHOT?", target);
  const name = source && prompt("The clone's name:");
  if (!name) {
    return null;
  }
  const [volume, snapshot] = source.split("@");
  return { path: `/v1/volumes/${encodeURIComponent(volume)}/clone`, body: { name, snapshot } };
}

// Returns the request for a button's command, or null if the user cancels it.
export function askForRequest({ command, target }) {
  const path = `/v1/snapshots/${encodeURIComponent(target)}`;
  switch (command) {
    case "clone":
      return askForClone(target);
    case "restore":
      return confirm(`Replace the data of all volumes of snapshot ${target}?`)
        ? { path: `${path}/restore` }
        : null;
    case "delete":
      return confirm(`Delete snapshot ${target} for good?`) ? { path, method: "DELETE" } : null;
    default:
      return { path: `/v1/deleted-volumes/${encodeURIComponent(target)}/undelete` };
  }
}
