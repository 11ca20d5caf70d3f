// The charts of one metric. What a bar shows depends on the type and the temporality of its data points.
import { renderTotalChart, renderValueChart } from "./chart.js";
import { fetchIncreases } from "./cumulative.js";
import { createElement as h, createNotice } from "./dom.js";

const maxChartCount = 4;
// Data points that differ in one of kindKeys cannot be combined.
const kindKeys = [".type", ".aggregation_temporality", ".is_monotonic", ".unit"];
// The lowest bit of the flags is NO_RECORDED_VALUE.
const recordedValueFilter = { key: ".flags", op: "not_regex", value: "[13579]$" };
const sumFilter = { key: ".sum", op: "exists" };

const listMeasuredGroups = (response) => response.groups.filter((group) => group.statistics);

// Returns a Map from the time of each bucket to one statistic of measure.
async function fetchStatistic(countByStep, measure, name) {
  return new Map(listMeasuredGroups(await countByStep({ measure })).map(({ time, statistics }) => [time, Number(statistics[name] ?? NaN)]));
}

// Returns, like fetchIncreases, what each of measures has added in each bucket.
async function fetchTotals(countByStep, measures, temporality, buckets) {
  if (temporality !== "delta") return fetchIncreases(countByStep, measures, buckets);
  return { increases: await Promise.all(measures.map((measure) => fetchStatistic(countByStep, measure, "sum"))), isEstimate: false };
}

const renderEstimateNotice = () => createNotice("warning", "These bars are estimates",
  h("p", "Not all data points could be read, so a bar may miss a restart or a negative observation. Add a filter, or select a shorter time range."));

async function renderKind(countByStep, [type, temporality, isMonotonic, unit], buckets, selectRange) {
  const isDelta = temporality === "delta";
  async function renderTotals(measure, meaning, totalUnit) {
    const { increases: [totals], isEstimate } = await fetchTotals(countByStep, [measure], temporality, buckets);
    return [isEstimate && renderEstimateNotice(), renderTotalChart(buckets, totals, meaning, totalUnit, selectRange)];
  }
  if (type === "sum" && (isDelta || isMonotonic)) return renderTotals(".value", `the ${isMonotonic ? "increase" : "change"} of all series`, unit);
  if (type === "sum" || type === "gauge") {
    const groups = listMeasuredGroups(await countByStep({ measure: ".value" }));
    return renderValueChart(buckets, groups, "the mean, the least and the greatest value", unit, selectRange);
  }
  // The observations of a data point without a sum are not part of a mean.
  const countWithSum = (members, ...filters) => countByStep(members, sumFilter, ...filters);
  if ((await countWithSum({})).count === 0) return renderTotals(".count", "the number of observations", "");
  // The least and the greatest observation of a cumulative point are those since its start.
  const fetchExtremes = (name) => (isDelta ? fetchStatistic(countByStep, `.${name}`, name) : new Map());
  const [{ increases: [counts, sums], isEstimate }, minima, maxima] = await Promise.all([
    fetchTotals(countWithSum, [".count", ".sum"], temporality, buckets), fetchExtremes("min"), fetchExtremes("max"),
  ]);
  const groups = [...sums].map(([time, sum]) => ({ time, statistics: { sum, count: counts.get(time), min: minima.get(time), max: maxima.get(time) } }));
  return [isEstimate && renderEstimateNotice(), renderValueChart(buckets, groups, "the mean of the observations in that time", unit, selectRange)];
}

// request posts the selection of one metric, with further members and filters, to a path.
export async function renderMetricCharts(request, buckets, selectRange) {
  const kinds = (await request("/count", { group_by: kindKeys })).groups.map(({ keys }) => kindKeys.map((key) => keys[key]));
  const charts = await Promise.all(kinds.slice(0, maxChartCount).map(async (kind) => {
    const filters = kinds.length === 1 ? [] : kindKeys.map((key, index) => (kind[index] === null ? { key, op: "not_exists" } : { key, op: "eq", value: String(kind[index]) }));
    const countByStep = (members, ...addedFilters) => request("/count", { step: `${buckets.step}ms`, ...members }, recordedValueFilter, ...filters, ...addedFilters);
    return [kinds.length > 1 && h("h3", kind.filter((value) => typeof value === "string").join(", ")), await renderKind(countByStep, kind, buckets, selectRange)];
  }));
  return [charts, kinds.length > maxChartCount && h("p.muted", `The metric has ${kinds.length} combinations of type and unit. Add a filter to draw the others.`)];
}
