// Formats of numbers and times.

const COUNT_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const DOLLAR_FORMAT = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD" });

function formatCount(count) {
  return COUNT_FORMAT.format(count);
}

function formatCountedNoun(count, noun, plural = `${noun}s`) {
  return `${formatCount(count)} ${count === 1 ? noun : plural}`;
}

function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

function formatRatio(ratio) {
  return ratio.toFixed(3);
}

function formatDollars(dollars) {
  return dollars > 0 && dollars < 0.005 ? "<$0.01" : DOLLAR_FORMAT.format(dollars);
}

function formatPercentage(part, total) {
  return `${(total > 0 ? (100 * part) / total : 0).toFixed(1)}%`;
}

function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const index = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${formatNumber(byteCount / 1000 ** index)} ${units[index]}`;
}

function formatDuration(seconds) {
  if (seconds === 0) return "0 s";
  if (seconds < 0.001) return "<1 ms";
  if (seconds < 0.1) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 1 ? 2 : 1)} s`;
  if (seconds < 7200) return `${(seconds / 60).toFixed(1)} min`;
  return `${formatNumber(seconds / 3600)} h`;
}

/** `totalSeconds` selects the unit. */
function formatWorkerTime(seconds, totalSeconds = seconds) {
  return totalSeconds < 7200 ? `${formatNumber(seconds)} worker-s` : `${formatNumber(seconds / 3600)} worker-h`;
}

function formatTime(epochSeconds) {
  return new Date(epochSeconds * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}
