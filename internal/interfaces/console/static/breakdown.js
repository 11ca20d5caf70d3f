// The records of a search by the values of one key.
import { createButton, createElement as h, createTable, replaceContent } from "./dom.js";
import { formatCount, formatDuration, formatValue } from "./format.js";
import { isError } from "./record.js";
import { startSearch } from "./search_history.js";

const firstRowCount = 8;
const maxRowCount = 500;

// A column has a header, a function that returns its number for a group, and the format of that.
const countColumn = ["Records", (group) => group.count, formatCount];
const errorColumns = [
  ["Errors", (group) => group.errorCount, (count) => h(count > 0 ? "strong.bad" : "span.muted", formatCount(count))],
  ["Error rate", (group) => group.errorCount / group.count, (rate) => `${(100 * rate).toFixed(1)}%`],
];
const latencyColumns = ["p50", "p95", "p99", "max"].map((name) => [name, (group) => group.statistics?.[name] ?? 0, formatDuration]);

async function fetchGroups(request, key, levelKey, hasPercentiles) {
  const [counted, measured] = await Promise.all([
    request("/count", { group_by: levelKey ? [key, levelKey] : [key] }),
    hasPercentiles && request("/count", { group_by: [key], measure: "duration_ms" }),
  ]);
  const getID = (group) => JSON.stringify(group.keys[key]);
  const statisticsByID = new Map(measured ? measured.groups.map((group) => [getID(group), group.statistics]) : []);
  const sumCounts = (groups) => groups.reduce((sum, group) => sum + group.count, 0);
  return [...Map.groupBy(counted.groups, getID)].map(([id, groups]) => ({
    value: groups[0].keys[key], count: sumCounts(groups), errorCount: sumCounts(groups.filter((group) => isError(group.keys))), statistics: statisticsByID.get(id),
  }));
}

// request posts the selection of form with further members. levelKey, if any, tells errors from other records.
export async function renderBreakdown(request, form, key, levelKey) {
  const hasPercentiles = form.hasPercentiles && form.signal === "traces";
  const groups = await fetchGroups(request, key, levelKey, hasPercentiles);
  const columns = [countColumn, ...levelKey ? errorColumns : [], ...hasPercentiles ? latencyColumns : []];
  const container = h("div.rows.breakdown");

  function createFilterButton({ value }) {
    const filter = value === null ? { key, op: "not_exists", value: "" } : { key, op: "eq", value: formatValue(value) };
    return createButton("button.link", value === null ? "(absent)" : filter.value || "(empty)", () => startSearch({ ...form, groupKey: "", filters: [...form.filters, filter] }));
  }

  function showTable(sortColumn, rowCount) {
    const [, getNumber] = sortColumn;
    const sorted = groups.toSorted((a, b) => getNumber(b) - getNumber(a) || b.count - a.count).slice(0, rowCount);
    const table = createTable([key.replace(/^>+/, ""), ...columns.map(() => ">")],
      sorted.map((group) => [createFilterButton(group), ...columns.map(([, getCell, format]) => format(getCell(group)))]));
    table.querySelectorAll("th.number").forEach((header, index) => {
      const column = columns[index];
      header.ariaSort = column === sortColumn ? "descending" : null;
      header.append(createButton("button.link", column[0], () => showTable(column, rowCount), { id: `sort-${index}` }));
    });
    replaceContent(container, table, groups.length > rowCount && h("p.muted", `The first ${rowCount} of ${formatCount(groups.length)} values. `,
      rowCount < maxRowCount && createButton("button.link", "List more values", () => showTable(sortColumn, maxRowCount))));
  }

  if (groups.length > 0) showTable(hasPercentiles ? latencyColumns[2] : levelKey ? errorColumns[0] : countColumn, firstRowCount);
  return container;
}
