// Formats figures. One that the array does not report, null or undefined, becomes a dash.

const missingFigure = "–";

export function formatNumber(value) {
  const options = value < 100 ? { maximumSignificantDigits: 3 } : { maximumFractionDigits: 0 };
  return value?.toLocaleString("en-US", options) ?? missingFigure;
}

export function formatMilliseconds(value) {
  return typeof value === "number" ? `${formatNumber(value)} ms` : missingFigure;
}

export function formatSize(byteCount) {
  if (typeof byteCount !== "number") return missingFigure;
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatDuration(seconds) {
  const units = Object.entries({ d: 86400, h: 3600, min: 60, s: 1 });
  const [unit, unitSeconds] = units.find(([, length]) => seconds % length === 0);
  return `${seconds / unitSeconds} ${unit}`;
}

// Takes the progress of a resync or a rebuild.
export function formatRateAndEta({ bytes_per_second, eta_seconds }) {
  const eta = eta_seconds === null ? "unknown" : `${formatNumber(eta_seconds)} s`;
  return `at ${formatSize(bytes_per_second)}/s, ETA ${eta}`;
}

// Both use UTC, as the logs and `dyad events` do.
export function formatTime(unixTimeMs) {
  return new Date(unixTimeMs).toISOString().slice(11, 19);
}

export function formatDateTime(unixTimeMs) {
  return new Date(unixTimeMs).toISOString().slice(0, 23).replace("T", " ");
}
