// The records of a search by the values of one key.
import { createButton, createElement as h, createTable, replaceContent } from "./dom.js";
import { formatCount, formatDuration, formatValue } from "./format.js";
import { startSearch } from "./search_history.js";

const firstRowCount = 8;
const maxRowCount = 500;
const maxElementFilterCount = 16;

// A column has a header, a function that returns its number for a group, and the format of that.
const countColumn = ["Records", (group) => group.count, formatCount];
const errorColumns = [
  ["Errors", (group) => group.errorCount, (count) => h(count > 0 ? "strong.bad" : "span.muted", formatCount(count))],
  ["Error rate", (group) => group.errorCount / group.count, (rate) => `${(100 * rate).toFixed(1)}%`],
];
const latencyColumns = ["p50", "p95", "p99", "max"].map((name) => [name, (group) => group.statistics?.[name] ?? 0, formatDuration]);

// Grouping by severity too would read every log record, where these counts read an index and the errors.
async function fetchGroups(request, key, errorSelections, hasPercentiles) {
  const [all, ...errors] = await Promise.all([
    request("/count", { group_by: [key], measure: hasPercentiles ? "duration_ms" : undefined }),
    ...errorSelections.map((filters) => request("/count", { group_by: [key] }, ...filters)),
  ]);
  const getID = (group) => JSON.stringify(group.keys[key]);
  const errorGroupsByID = Map.groupBy(errors.flatMap((answer) => answer.groups), getID);
  const countErrors = (group) => (errorGroupsByID.get(getID(group)) ?? []).reduce((sum, { count }) => sum + count, 0);
  return all.groups.map((group) => ({ ...group, value: group.keys[key], errorCount: countErrors(group) }));
}

// Returns the filters for the records with value. eq compares the elements of an array, and never the whole.
function listValueFilters(key, value) {
  if (value === null) return [{ key, op: "not_exists", value: "" }];
  const texts = new Set([value].flat(Infinity).filter((element) => element !== null).map(formatValue));
  return [...texts].slice(0, maxElementFilterCount).map((text) => ({ key, op: "eq", value: text }));
}

// request posts the selection of form with further members and filters. errorSelections has the filters of each part of the errors.
export async function renderBreakdown(request, form, key, errorSelections) {
  const [hasPercentiles, hasErrors] = [form.hasPercentiles && form.signal === "traces", errorSelections.length > 0];
  const groups = await fetchGroups(request, key, errorSelections, hasPercentiles);
  const columns = [countColumn, ...hasErrors ? errorColumns : [], ...hasPercentiles ? latencyColumns : []];
  const container = h("div.rows.breakdown");
  const groupsByText = Map.groupBy(groups, ({ value }) => formatValue(value));

  function createFilterButton({ value }) {
    const [filters, text] = [listValueFilters(key, value), formatValue(value)];
    const label = value === null ? "(absent)" : typeof value === "string" && groupsByText.get(text).length > 1 ? JSON.stringify(value) : text || "(empty)";
    return filters.length === 0 ? label : createButton("button.link", label, () => startSearch({ ...form, groupKey: "", filters: [...form.filters, ...filters] }));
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

  if (groups.length > 0) showTable(hasPercentiles ? latencyColumns[2] : hasErrors ? errorColumns[0] : countColumn, firstRowCount);
  return container;
}
