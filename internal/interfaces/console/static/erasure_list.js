// The list of erasures, with the totals and the receipts of a selection.
import { createBadge, createButton, createCard, createElement as h, createEmptyState, createField, createForm, createHeading, createInput, createSelect, createStackingTable, createTiles, replaceContent, saveFile } from "./dom.js";
import { formatCount, formatDuration, formatTime } from "./format.js";

const pageSize = 50;
const dayMilliseconds = 86_400_000;

// The view outlasts the page, so that Back returns to it. firstDay and lastDay are values of
// date inputs, and cursors holds the cursor of each page up to the visible one.
const defaultView = { state: "", search: "", firstDay: "", lastDay: "", cursors: [""] };
let view = defaultView;

export function resetErasureList() {
  view = defaultView;
}

export function createErasureBadge(erasure) {
  if (erasure.state === "completed") return createBadge("good", "Completed");
  return erasure.needs_operator ? createBadge("bad", "Blocked: needs an operator") : createBadge("busy", "In progress");
}

export const createErasureLink = ({ id }) => h("a.code", { href: `#/erasures/${id}` }, id);

export const formatCompletionTime = (erasure) => formatDuration(Date.parse(erasure.completed_at) - Date.parse(erasure.requested_at));

// counted is a completed erasure, a receipt or a summary.
export function formatRemovedCount({ removed_record_count: count, removed_record_count_is_lower_bound: isLowerBound }) {
  return count === undefined ? "Unknown" : `${isLowerBound ? "At least " : ""}${formatCount(count)}`;
}

export function createErasureTable(erasures) {
  return createStackingTable(["Erasure", "Reference", "State", "Filed", "Detail", ">Records removed"], erasures.map((erasure) => [
    createErasureLink(erasure), erasure.reference || "–", createErasureBadge(erasure), h("time", formatTime(erasure.requested_at)),
    h("span.muted", erasure.completed_at ? `Completed in ${formatCompletionTime(erasure)}` : erasure.reason),
    erasure.removed_record_count === 0 ? createBadge("warning", "None") : erasure.completed_at ? formatRemovedCount(erasure) : "–",
  ]));
}

// Returns the query string for the filter of view, with further parameters.
function encodeFilter(parameters = {}) {
  const convertDay = (day, offset) => day && new Date(Date.parse(day) + offset).toISOString();
  return new URLSearchParams({ state: view.state, search: view.search, start: convertDay(view.firstDay, 0), end: convertDay(view.lastDay, dayMilliseconds), ...parameters });
}

function renderTotals(summary) {
  const formatSeconds = (seconds) => formatDuration(seconds * 1000);
  const openCount = summary.erasure_count - summary.completed_count;
  return createTiles([
    ["Erasures", formatCount(summary.erasure_count), `${formatCount(summary.completed_count)} completed`],
    ["Open", formatCount(openCount), openCount > 0 ? `Oldest filed ${formatTime(summary.oldest_blocked_at)}` : "", openCount > 0 ? "warning" : "neutral"],
    ["Records removed", formatRemovedCount(summary), `${formatCount(summary.without_records_count)} of the erasures removed none`],
    ["Longest completion", formatSeconds(summary.max_completion_seconds), `Median ${formatSeconds(summary.median_completion_seconds)}`],
  ]);
}

export function renderErasureList(page) {
  const search = createInput({ type: "search", placeholder: "Any part, such as 1042", value: view.search });
  const [firstDay, lastDay] = [view.firstDay, view.lastDay].map((value) => createInput({ type: "date", value }));
  const state = createSelect([["", "All"], ["blocked", "Open"], ["completed", "Completed"]], view.state, { onchange: applyFilter });
  const [list, totals, actionErrors] = [h("div"), h("div", { role: "status" }), h("div", { role: "alert" })];

  function showView(changes) {
    view = { ...view, ...changes };
    page.runAction(refresh);
  }

  function applyFilter() {
    replaceContent(totals);
    showView({ state: state.value, search: search.value.trim(), firstDay: firstDay.value, lastDay: lastDay.value, cursors: [""] });
  }

  // The action applies to the fields as they are, whether or not Find was selected.
  const createFilterAction = (label, action) => createButton("button", label, ({ target }) => {
    applyFilter();
    page.runExclusively(target, action, actionErrors);
  });

  async function showTotals() {
    const requestedView = view;
    const summary = await page.requestJSON("GET", `/erasures/summary?${encodeFilter()}`);
    if (view === requestedView) replaceContent(totals, renderTotals(summary));
  }

  async function downloadReceipts() {
    const name = ["receipts", view.firstDay && `from-${view.firstDay}`, view.lastDay && `to-${view.lastDay}`].filter(Boolean).join("-");
    const body = await page.requestBlob("GET", `/api/v1/receipts?end_marker=true&${encodeFilter()}`);
    if (!/^\n+$/.test(await body.slice(-2).text())) throw new Error("The download of the receipts is incomplete. Download them again.");
    const blob = body.slice(0, -1, body.type);
    if (blob.size === 0) throw new Error("No completed erasure matches, so there is no receipt.");
    saveFile(`${name}.jsonl`, blob);
  }

  async function refresh() {
    const requestedView = view;
    const erasures = [];
    let cursor = view.cursors.at(-1);
    do { // An answer can be empty although more erasures follow.
      const answer = await page.requestJSON("GET", `/erasures?${encodeFilter({ cursor, limit: pageSize })}`).catch((error) => {
        if (view !== requestedView) return;
        if (error.status === 400) replaceContent(list); // The rows are those of another filter.
        throw error;
      });
      if (view !== requestedView) return;
      erasures.push(...answer.erasures);
      cursor = answer.next_cursor;
    } while (cursor && erasures.length === 0);
    const isFiltered = view.state || view.search || view.firstDay || view.lastDay;
    replaceContent(list,
      erasures.length > 0 ? createErasureTable(erasures) : createEmptyState(isFiltered ? "No erasure matches." : "No erasure has been filed yet."),
      h("div.actions",
        view.cursors.length > 1 && createButton("button", "Newer", () => showView({ cursors: view.cursors.slice(0, -1) }), { id: "newer" }),
        cursor && createButton("button", "Older", () => showView({ cursors: [...view.cursors, cursor] }), { id: "older", "data-cursor": cursor })));
  }

  page.pollUntilDone(3000, refresh);
  return [
    createHeading("Erasures", "A person's records are hidden when the erasure is filed, and gone from every disk when it is completed.",
      h("a.button", { href: "#/erasures/lookup" }, "Look up a person"), h("a.button", { href: "#/erasures/drops" }, "Later arrivals"),
      h("a.button", { href: "#/erasures/rider-services" }, "Rider services"), h("a.button.primary", { href: "#/erasures/new" }, "File an erasure")),
    page.errors,
    createCard(null,
      createForm(applyFilter, h("div.row",
        createField("Case reference", search), createField("Filed from (UTC)", firstDay), createField("Through", lastDay), createField("State", state),
        h("button", "Find"), h("span.grow"), createFilterAction("Summarize", showTotals), createFilterAction("Download receipts", downloadReceipts))),
      actionErrors, totals, list),
  ];
}
