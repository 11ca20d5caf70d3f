// The increases of cumulative series. Times are Unix milliseconds.
//
// A sample is one data point, or all data points of a series in one bucket. Its first and last hold one value for each measure.
// The first measure never falls, except at a restart. A bucket has only its least and greatest values, which
// are its first and last ones only if no measure falls within it.

// seriesKeys identify a cumulative series between two restarts.
const seriesKeys = [".resource", ".attributes", ".scope.name", ".start_time"];
// The previous data point of a series is looked for this long before the first range that the user has selected.
const lookbackMilliseconds = 600_000;
// One regular expression selects this many start times. With 1,000 series, their data points are within the group limit.
const maxStartTimeCount = 64;

// The order of attributes can differ between the data points of a series.
const sortMembers = (value) => (value?.constructor === Object ? Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)) : value);
const getSeriesID = (keys) => JSON.stringify(seriesKeys.map((key) => sortMembers(keys[key])));
const formatBound = (time) => new Date(time).toISOString();
const isGroupLimit = (error) => error.status === 422;
const isReset = (sample, previous) => previous !== undefined && sample.first[0] < previous.last[0];

function createSample({ time, keys }, first, last) {
  const exactStartTime = keys[".start_time"];
  return { seriesID: getSeriesID(keys), bucket: time, time: Date.parse(keys[".time"] ?? time), startTime: Date.parse(exactStartTime), exactStartTime, first, last };
}

// A partial response would replace the complete buckets, so this one is complete or fails.
async function fetchPointSamples(count, measures, range) {
  return (await count({ ...range, allow_partial: false, partial_timeout: undefined, group_by: [...seriesKeys, ".time", ...measures] })).groups.map((group) => {
    const values = measures.map((measure) => Number(group.keys[measure] ?? NaN));
    return createSample(group, values, values);
  });
}

async function fetchBucketSamples(count, measures, range) {
  const getGroupID = ({ time, keys }) => JSON.stringify([time, keys]);
  const groupsByID = await Promise.all(measures.map(async (measure) => {
    return new Map((await count({ ...range, measure, group_by: seriesKeys })).groups.map((group) => [getGroupID(group), group]));
  }));
  return [...groupsByID[0]].map(([id, group]) => {
    const listValues = (name) => groupsByID.map((groups) => Number(groups.get(id)?.statistics?.[name] ?? NaN));
    return createSample(group, listValues("min"), listValues("max"));
  });
}

// Returns a Map from the ID of each series to its samples in time order.
function groupSamples(samples) {
  const finiteSamples = samples.filter(({ first, last }) => [...first, ...last].every(Number.isFinite));
  return Map.groupBy(finiteSamples.sort((a, b) => a.time - b.time || a.first[0] - b.first[0]), (sample) => sample.seriesID);
}

// Returns the series from buckets.start on. previous is the last sample between historyStart and buckets.start, if there is one.
async function fetchSeries(fetchSamples, buckets, historyStart) {
  const allSeries = [...groupSamples(await fetchSamples({ start: formatBound(buckets.start) }))].map(([id, samples]) => ({ id, samples }));
  const recentStart = buckets.start - lookbackMilliseconds;
  for (const [start, end] of [[recentStart, buckets.start], [historyStart, recentStart]]) {
    const incomplete = allSeries.filter(({ previous, samples }) => !previous && !(samples[0].startTime >= end));
    if (start >= end || incomplete.length === 0) break;
    const earlier = groupSamples(await fetchSamples({ start: formatBound(start), end: formatBound(end), step: `${end - start}ms` }));
    for (const series of incomplete) series.previous = earlier.get(series.id)?.at(-1);
  }
  return allSeries;
}

// Reports whether the data points from historyStart on can fall within a bucket: they lack a start time, or their sum may have negative observations.
async function canFall(count, measures, historyStart) {
  const range = { start: formatBound(historyStart), step: undefined };
  if ((await count(range, { key: ".start_time", op: "not_exists" })).count > 0) return true;
  if (!measures.includes(".sum")) return false;
  const response = await count({ ...range, measure: ".min" }, { key: ".count", op: "gt", value: "0" });
  return response.groups.some(({ count: pointCount, statistics }) => statistics?.count !== pointCount || statistics.min < 0);
}

// Returns the IDs of those of newSeries that have a data point at their start time. OTLP so states that the earlier values are unknown.
async function findUnknownStarts(count, newSeries) {
  const candidates = newSeries.map(({ samples }) => samples[0]).filter(({ bucket, startTime }) => startTime >= Date.parse(bucket));
  const chunks = [...Map.groupBy(candidates.sort((a, b) => a.startTime - b.startTime), (sample) => sample.bucket).values()].flatMap((samples) => {
    const startTimes = [...new Set(samples.map((sample) => sample.exactStartTime))];
    return [...Map.groupBy(startTimes, (_, index) => Math.floor(index / maxStartTimeCount)).values()];
  });
  const responses = await Promise.all(chunks.map((startTimes) => {
    const [start, end] = [Date.parse(startTimes[0]), Date.parse(startTimes.at(-1)) + 1].map(formatBound);
    // The other data points of that range can exceed the group limit.
    const filters = [".time", ".start_time"].map((key) => ({ key, op: "regex", value: startTimes.join("|") }));
    return count({ start, end, group_by: [...seriesKeys, ".time"] }, ...filters);
  }));
  return new Set(responses.flatMap(({ groups }) => groups).filter(({ keys }) => keys[".time"] === keys[".start_time"]).map(({ keys }) => getSeriesID(keys)));
}

async function computeIncreases(count, measures, buckets) {
  const historyStart = buckets.outermostStart - lookbackMilliseconds;
  const fetchWith = (fetchSamples) => fetchSeries((range) => fetchSamples(count, measures, range), buckets, historyStart);
  let [allSeries, isEstimate] = await Promise.all([fetchWith(fetchBucketSamples), canFall(count, measures, historyStart)]);
  isEstimate ||= allSeries.some(({ previous, samples }) => samples.some((sample, index) => isReset(sample, samples[index - 1] ?? previous)));
  if (isEstimate) {
    try {
      [allSeries, isEstimate] = [await fetchWith(fetchPointSamples), false];
    } catch (error) {
      if (!isGroupLimit(error) && !(error.status >= 500)) throw error;
    }
  }
  const isNew = ({ previous, samples }) => !previous && samples[0].startTime >= historyStart;
  const unknownStarts = await findUnknownStarts(count, allSeries.filter(isNew));
  const increases = measures.map(() => new Map());
  for (const series of allSeries) {
    series.samples.forEach((sample, index) => {
      const previous = series.samples[index - 1] ?? series.previous;
      const startsAtZero = previous ? isReset(sample, previous) : isNew(series) && !unknownStarts.has(series.id);
      if (!previous && !startsAtZero && sample.first[0] === sample.last[0]) return;
      increases.forEach((totals, measureIndex) => {
        const baseline = startsAtZero ? 0 : (previous?.last ?? sample.first)[measureIndex];
        totals.set(sample.bucket, (totals.get(sample.bucket) ?? 0) + sample.last[measureIndex] - baseline);
      });
    });
  }
  return { increases, isEstimate };
}

// Returns increases, which has for each of measures a Map from the time of each bucket to the increase over all series.
// isEstimate is set if a value can fall within a bucket, and the data points exceed the group limit of a count or cannot be read.
// count posts to /count with the step of buckets, further members and filters.
export function fetchIncreases(count, measures, buckets) {
  return computeIncreases(count, measures, buckets).catch((error) => {
    throw isGroupLimit(error) ? new Error("The metric has too many cumulative series for one chart. Add a filter, or select a shorter time range.") : error;
  });
}
