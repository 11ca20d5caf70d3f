// The review and the result of a filing. The server reads the entered text, and answers by line number.
import { createBadge, createButton, createCard, createElement as h, createNotice, createTable, replaceContent } from "./dom.js";
import { createErasureLink } from "./erasure_list.js";
import { formatCount, formatQuantity } from "./format.js";
import { clearSearch } from "./search_history.js";

const countPageRowCount = 10;

const isRefused = (row) => row.state === "refused";
const isPerson = (row) => !isRefused(row) && !row.duplicate_of_line;
const encodeBase64 = (text) => btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(""));

// file is the body of the request, with text in place of its content.
export const sendFile = (page, { text, ...options }) => page.requestJSON("POST", "/erasures/file", { ...options, content: encodeBase64(text) });

// Returns the entered text of row, and why it is not filed, if so.
function describeRow(row, lines) {
  // The form explains the option literal, with its risk.
  const cause = row.error?.replace(/[;,] (if it is a real identifier,|or) set literal$/, "").replace("subjects[0].", "the ");
  return [
    h("div.code.entered", lines[row.line - 1]),
    isRefused(row) && h("div", createBadge("bad", "Refused"), " ", h("small", `${cause[0].toUpperCase()}${cause.slice(1)}.`)),
    row.duplicate_of_line && h("div", createBadge("neutral", `Duplicate of line ${row.duplicate_of_line}`)),
  ];
}

// Fills countCells, which has an element for each row of file, while isActive returns true.
async function countRows(page, file, countCells, notice, isActive) {
  for (let offset = 0; offset < countCells.length && isActive(); offset += countPageRowCount) {
    try {
      const { rows } = await sendFile(page, { ...file, dry_run: true, count_matches: true, offset, limit: countPageRowCount });
      for (const [index, { match_count: count }] of rows.entries()) {
        countCells[offset + index].replaceWith(count > 0 ? h("strong", formatCount(count)) : createBadge("warning", "None: check the spelling"));
      }
    } catch (error) {
      for (const countCell of countCells.slice(offset)) countCell.textContent = "Unknown";
      return replaceContent(notice, h("p.muted", `The records could not be counted, which does not prevent the erasure: ${error.message}`));
    }
  }
}

// rows is the result of a dry run of entry.reviewFile, whose lines are displayed as entry.lines. entry.file is filed.
export function renderReview(page, entry, rows, showEntry, showResults) {
  const countCells = rows.map(() => h("span.muted", "Counting…"));
  const [countNotice, filingErrors] = [h("div", { role: "status" }), h("div", { role: "alert" })];
  let isCounting = true;
  countRows(page, entry.reviewFile, countCells, countNotice, () => isCounting);

  const refusedCount = rows.filter(isRefused).length;
  const personCount = entry.isOnePerson ? 1 : rows.filter(isPerson).length;
  const eraseButton = createButton("button.danger", personCount === 1 ? "Erase permanently" : `Erase ${personCount} people permanently`, async () => {
    eraseButton.disabled = backButton.disabled = true;
    isCounting = false;
    clearSearch();
    const error = await page.runAction(async () => showResults((await sendFile(page, entry.file)).rows), filingErrors);
    // The server derives the idempotency key from the content, so it also holds after a reload.
    if (error?.status === 0 || error?.status >= 500) {
      replaceContent(filingErrors, createNotice("warning", "The erasure may have been filed.",
        h("p", "The cluster did not confirm it. Try again, now or later: the same identifiers with the same reference are never filed twice."), h("small.muted", error.message)));
    }
    eraseButton.disabled = backButton.disabled = false;
  });
  const backButton = createButton("button", "Back", () => { isCounting = false; showEntry(); });
  return createCard(null, h("h2", { tabindex: -1 }, "Review"),
    createTable(["Line", "Entered", "Kind", "Reference", ">Stored records"], rows.map((row, index) => [
      row.line, describeRow(row, entry.lines), row.keys?.join(", ") ?? "–", h("span.reference", row.reference || "–"), isPerson(row) ? countCells[index] : "–",
    ])),
    countNotice,
    refusedCount > 0 ? createNotice("bad", `${formatQuantity(refusedCount, "line is", "lines are")} refused.`, h("p", "Nothing was filed. Go back, and correct or remove each refused line."))
      : createNotice("warning", "This cannot be undone.", h("p", "Every record with one of these identifiers is removed, and all future records with one of them are dropped.")),
    filingErrors,
    h("div.actions", backButton, refusedCount === 0 && eraseButton));
}

export function renderResults(rows, lines) {
  const refusedCount = rows.filter(isRefused).length;
  return createCard(null, h("h2", { tabindex: -1 }, `${formatQuantity(rows.filter(isPerson).length, "erasure")} filed`),
    refusedCount > 0 && createNotice("bad", `${formatQuantity(refusedCount, "line was", "lines were")} refused.`),
    createTable(["Line", "Erasure", "Reference"], rows.filter((row) => !row.duplicate_of_line).map((row) => [
      row.line, isRefused(row) ? describeRow(row, lines) : [createErasureLink(row), " ", row.replayed && createBadge("neutral", "Filed earlier")], row.reference || "–",
    ])),
    h("div.actions", h("a.button.primary", { href: "#/erasures" }, "Follow the erasures")));
}
