// The records of a search by the values of one key.
import { createButton, createElement as h, createTable, replaceContent } from "./dom.js";
import { formatCount, formatDuration, formatValue } from "./format.js";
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

// Grouping by severity too would read every log record, where these counts read an index and the errors.
async function fetchGroups(request, key, errorFilter, hasPercentiles) {
  const [all, errors] = await Promise.all([
    request("/count", { group_by: [key], measure: hasPercentiles ? "duration_ms" : undefined }),
    errorFilter && request("/count", { group_by: [key] }, errorFilter),
  ]);
  const getID = (group) => JSON.stringify(group.keys[key]);
  const errorCountsByID = new Map(errors?.groups.map((group) => [getID(group), group.count]));
  return all.groups.map((group) => ({ ...group, value: group.keys[key], errorCount: errorCountsByID.get(getID(group)) ?? 0 }));
}

// request posts the selection of form with further members and filters. errorFilter, if any, selects the errors.
export async function renderBreakdown(request, form, key, errorFilter) {
  const hasPercentiles = form.hasPercentiles && form.signal === "traces";
  const groups = await fetchGroups(request, key, errorFilter, hasPercentiles);
  const columns = [countColumn, ...errorFilter ? errorColumns : [], ...hasPercentiles ? latencyColumns : []];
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

  if (groups.length > 0) showTable(hasPercentiles ? latencyColumns[2] : errorFilter ? errorColumns[0] : countColumn, firstRowCount);
  return container;
}
