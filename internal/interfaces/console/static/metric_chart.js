// The charts of one metric. What a bar shows depends on the type and the temporality of its data points.
import { renderTotalChart, renderValueChart } from "./chart.js";
import { createElement as h } from "./dom.js";

const maxChartCount = 4;
// Data points that differ in one of kindKeys cannot be combined.
const kindKeys = [".type", ".aggregation_temporality", ".is_monotonic", ".unit"];
// seriesKeys identify a cumulative series between two restarts.
const seriesKeys = [".resource", ".attributes", ".scope.name", ".start_time"];

const listMeasuredGroups = (response) => response.groups.filter((group) => group.statistics);

// Returns the samples of each series in time order. A sample is one bucket, or with the key .time one data point.
async function fetchSeries(countByStep, measure, ...sampleKeys) {
  const response = await countByStep({ measure, group_by: [...seriesKeys, ...sampleKeys] }).catch((error) => {
    throw error.status === 422 ? new Error("The metric has too many cumulative series for one chart. Add a filter, or select a shorter time range.") : error;
  });
  const groupsBySeries = Map.groupBy(listMeasuredGroups(response), ({ keys }) => JSON.stringify(seriesKeys.map((key) => sortMembers(keys[key]))));
  return [...groupsBySeries.values()].map((groups) => groups.map(({ time, keys, statistics }) => ({
    bucket: time, time: Date.parse(keys[".time"] ?? time), startTime: Date.parse(keys[".start_time"]), min: Number(statistics.min), max: Number(statistics.max),
  })).sort((a, b) => a.time - b.time || a.min - b.min));
}

// The order of attributes can differ between the data points of a series.
const sortMembers = (value) => (value?.constructor === Object ? Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)) : value);
const isReset = (sample, previous) => previous !== undefined && sample.min < previous.max;

// Returns a Map from the time of each bucket to the increase of the cumulative measure, over all series.
// A series counts from zero only if it has started at or after startTime, in Unix milliseconds.
async function fetchIncreases(countByStep, measure, startTime) {
  let allSeries = await fetchSeries(countByStep, measure);
  // A series without a start time has restarted within a bucket, whose least and greatest value do not show when.
  if (allSeries.some((samples) => samples.some((sample, index) => isReset(sample, samples[index - 1]) && sample.min < sample.max))) {
    allSeries = await fetchSeries(countByStep, measure, ".time");
  }
  const increases = new Map();
  for (const samples of allSeries) {
    samples.forEach((sample, index) => {
      const previous = samples[index - 1];
      const startsAtZero = previous ? isReset(sample, previous) : sample.startTime >= startTime;
      if (!previous && !startsAtZero && sample.min === sample.max) return;
      increases.set(sample.bucket, (increases.get(sample.bucket) ?? 0) + sample.max - (startsAtZero ? 0 : previous?.max ?? sample.min));
    });
  }
  return increases;
}

// Returns a Map from the time of each bucket to one statistic of measure.
async function fetchStatistic(countByStep, measure, name) {
  return new Map(listMeasuredGroups(await countByStep({ measure })).map(({ time, statistics }) => [time, Number(statistics[name] ?? NaN)]));
}

async function renderKind(countByStep, [type, temporality, isMonotonic, unit], buckets, selectRange) {
  const isDelta = temporality === "delta";
  const fetchTotals = (measure) => (isDelta ? fetchStatistic(countByStep, measure, "sum") : fetchIncreases(countByStep, measure, buckets.start));
  if (type === "sum" && (isDelta || isMonotonic)) {
    return renderTotalChart(buckets, await fetchTotals(".value"), `the ${isMonotonic ? "increase" : "change"} of all series`, unit, selectRange);
  }
  if (type === "sum" || type === "gauge") {
    const groups = listMeasuredGroups(await countByStep({ measure: ".value" }));
    return renderValueChart(buckets, groups, "the mean, the least and the greatest value", unit, selectRange);
  }
  // The least and the greatest observation of a cumulative point are those since its start.
  const fetchExtremes = (name) => (isDelta ? fetchStatistic(countByStep, `.${name}`, name) : new Map());
  const [sums, counts, minima, maxima] = await Promise.all([fetchTotals(".sum"), fetchTotals(".count"), fetchExtremes("min"), fetchExtremes("max")]);
  if (sums.size === 0) return renderTotalChart(buckets, counts, "the number of observations", "", selectRange);
  const groups = [...sums].map(([time, sum]) => ({ time, statistics: { sum, count: counts.get(time), min: minima.get(time), max: maxima.get(time) } }));
  return renderValueChart(buckets, groups, "the mean of the observations in that time", unit, selectRange);
}

// request posts the selection of one metric, with further members and filters, to a path.
export async function renderMetricCharts(request, buckets, selectRange) {
  const kinds = (await request("/count", { group_by: kindKeys })).groups.map(({ keys }) => kindKeys.map((key) => keys[key]));
  const charts = await Promise.all(kinds.slice(0, maxChartCount).map(async (kind) => {
    const filters = kinds.length === 1 ? [] : kindKeys.map((key, index) => (kind[index] === null ? { key, op: "not_exists" } : { key, op: "eq", value: String(kind[index]) }));
    const countByStep = (members) => request("/count", { step: `${buckets.step}ms`, ...members }, ...filters);
    return [kinds.length > 1 && h("h3", kind.filter((value) => typeof value === "string").join(", ")), await renderKind(countByStep, kind, buckets, selectRange)];
  }));
  return [charts, kinds.length > maxChartCount && h("p.muted", `The metric has ${kinds.length} combinations of type and unit. Add a filter to draw the others.`)];
}
