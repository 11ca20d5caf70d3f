// Conversion of numbers, times and record values to text.

export const formatCount = (count) => count.toLocaleString("en-US");
export const formatQuantity = (count, singular, plural = `${singular}s`) => `${formatCount(count)} ${count === 1 ? singular : plural}`;

// Keeps every digit before the decimal point, and two after it or four significant ones, whichever are more.
export function formatNumber(value) {
  const magnitude = Math.abs(value);
  if (magnitude > Number.MAX_SAFE_INTEGER || (magnitude > 0 && magnitude < 1e-6)) return value.toExponential(3);
  return value.toLocaleString("en-US", { maximumSignificantDigits: 4, maximumFractionDigits: 2, roundingPriority: "morePrecision" });
}

// Returns text followed by unit, which is a UCUM code such as "By" or "{ride}", or absent. The unit "1" has no symbol.
export const appendUnit = (text, unit) => (!unit || unit === "1" || text === "" ? text : `${text} ${unit.replace(/^By\b/, "bytes").replace(/[{}]/g, "")}`);

export function formatBytes(byteCount) {
  if (byteCount < 1024) return `${byteCount} B`;
  const exponent = Math.floor(Math.log2(byteCount) / 10);
  return `${(byteCount / 1024 ** exponent).toFixed(1)} ${"KMGTPE"[exponent - 1]}iB`;
}

export function formatDuration(milliseconds) {
  const units = [[172_800_000, 86_400_000, "d"], [3_600_000, 3_600_000, "h"], [60_000, 60_000, "min"], [1000, 1000, "s"], [1, 1, "ms"], [-Infinity, 0.001, "µs"]];
  const [, size, name] = units.find(([threshold]) => milliseconds >= threshold);
  return milliseconds <= 0 ? "0 ms" : `${Number((milliseconds / size).toPrecision(3))} ${name}`;
}

// Returns a time, given as RFC 3339 or Unix milliseconds, as "2027-01-07 10:00:00.000" in UTC.
export const formatPreciseTime = (time) => new Date(time).toISOString().replace("T", " ").slice(0, 23);
export const formatTime = (time) => `${formatPreciseTime(time).slice(0, 19)} UTC`;

export const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value) ?? "");
