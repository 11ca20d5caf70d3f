// The list of erasures.
import { createBadge, createButton, createCard, createElement as h, createEmptyState, createField, createForm, createHeading, createInput, createSelect, createTable, replaceContent } from "./dom.js";
import { formatDuration, formatTime } from "./format.js";

const pageSize = 50;

export function createErasureBadge(erasure) {
  if (erasure.state === "completed") return createBadge("good", "Completed");
  return erasure.needs_operator ? createBadge("bad", "Blocked: needs an operator") : createBadge("busy", "In progress");
}

export const createErasureLink = (erasure) => h("a.code", { href: `#/erasures/${erasure.id}` }, erasure.id);

export const formatCompletionTime = (erasure) => formatDuration(Date.parse(erasure.completed_at) - Date.parse(erasure.requested_at));

export function renderErasureList(page) {
  const reference = createInput({ type: "search", placeholder: "CASE-1042" });
  const state = createSelect([["", "All"], ["blocked", "Open"], ["completed", "Completed"]], "", { onchange: applyFilter });
  const list = h("div");
  // cursors holds the cursor of each page up to the visible one.
  let view = { state: "", reference: "", cursors: [""] };

  function showView(changes) {
    view = { ...view, ...changes };
    page.runAction(refresh);
  }

  function applyFilter() {
    showView({ state: state.value, reference: reference.value.trim(), cursors: [""] });
  }

  async function refresh() {
    const requestedView = view;
    const erasures = [];
    let cursor = view.cursors.at(-1);
    do { // An answer can be empty although more erasures follow.
      const answer = await page.requestJSON("GET", `/erasures?${new URLSearchParams({ state: view.state, reference: view.reference, cursor, limit: pageSize })}`);
      if (view !== requestedView) return;
      erasures.push(...answer.erasures);
      cursor = answer.next_cursor;
    } while (cursor && erasures.length === 0);
    const rows = erasures.map((erasure) => [
      createErasureLink(erasure), erasure.reference || "–", createErasureBadge(erasure), h("time", formatTime(erasure.requested_at)),
      h("span.muted", erasure.completed_at ? `Completed in ${formatCompletionTime(erasure)}` : erasure.reason),
    ]);
    replaceContent(list,
      rows.length > 0 ? createTable(["Erasure", "Reference", "State", "Filed", "Detail"], rows)
        : createEmptyState(view.state || view.reference ? "No erasure matches." : "No erasure has been filed yet."),
      h("div.actions",
        view.cursors.length > 1 && createButton("button", "Newer", () => showView({ cursors: view.cursors.slice(0, -1) }), { id: "newer" }),
        cursor && createButton("button", "Older", () => showView({ cursors: [...requestedView.cursors, cursor] }), { id: "older", "data-cursor": cursor })));
  }

  page.pollUntilDone(3000, refresh);
  return [
    createHeading("Erasures", "A person's records are hidden when the erasure is filed, and gone from every disk when it is completed.",
      h("a.button.primary", { href: "#/erasures/new" }, "File an erasure")),
    page.errors,
    createCard(null, createForm(applyFilter, h("div.row", createField("Case reference", reference), createField("State", state), h("button", "Find"))), list),
  ];
}
