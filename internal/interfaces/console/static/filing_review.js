// The review and the result of a filing. The server reads the entered text, and answers by line number.
import { createBadge, createButton, createCard, createElement as h, createNotice, createTable, replaceContent } from "./dom.js";
import { createErasureLink, resetErasureList } from "./erasure_list.js";
import { RelatedIdentifiers } from "./filing_related.js";
import { formatCount, formatQuantity } from "./format.js";
import { clearSearch } from "./search_history.js";

const countPageRowCount = 10;

const isRefused = (row) => row.state === "refused";
const isErasure = (row) => !isRefused(row) && !row.duplicate_of_line;
const isPerson = (row) => isErasure(row) && !row.same_person_as_line;
const capitalizeText = (text) => `${text[0].toUpperCase()}${text.slice(1)}`;
const encodeBase64 = (text) => btoa(Array.from(new TextEncoder().encode(text), (byte) => String.fromCharCode(byte)).join(""));

// file is the body of the request, with text in place of its content.
export const sendFile = (page, { text, ...options }) => page.requestJSON("POST", "/erasures/file", { ...options, content: encodeBase64(text) });

function describeRefusal(row) {
  // The form explains the option literal, with its risk.
  const cause = row.error.replace(/[;,] (if it is a real identifier,|or) set literal$/, "").replace("subjects[0].", "the ");
  return h("div", createBadge("bad", "Refused"), " ", h("small", `${capitalizeText(cause)}.`));
}

// Returns the entered text of row, how it was read, and why it is not filed, if so.
function describeRow(row, lines) {
  return [
    h("div.code.entered", lines[row.line - 1]),
    isRefused(row) ? describeRefusal(row) : h("small.muted", row.keys.join(", "), row.reference && ` · ${row.reference}`),
    row.duplicate_of_line && h("div", createBadge("neutral", `Duplicate of line ${row.duplicate_of_line}`)),
    isErasure(row) && !isPerson(row) && h("div", createBadge("neutral", `Same person as line ${row.same_person_as_line}`)),
  ];
}

const describeErasedRow = (row) => [createBadge("neutral", "Already erased"), h("div", createErasureLink({ id: row.erased_by }))];
const describeCount = (count) => (count > 0 ? h("strong", formatCount(count)) : createBadge("warning", "None: check the spelling"));

// Returns the notes below the match count of row.
function describeDryRun(row) {
  const qualifier = row.linked_count_is_estimate ? "an estimated " : row.linked_count_is_lower_bound ? "at least " : "";
  return [
    (row.linked_count > 0 || row.linked_count_is_lower_bound) && `and ${qualifier}${formatCount(row.linked_count)} in their traces`,
    row.mention_count > 0 && `${qualifier}${formatQuantity(row.mention_count, "record matches", "records match")} by a mention alone`,
    row.kept_shared_trace_count > 0 && `${qualifier}${formatQuantity(row.kept_shared_trace_count, "shared trace is", "shared traces are")} kept`,
    row.undeclared_keys && `Also found under undeclared keys${row.undeclared_keys_are_partial ? ", in a sample" : ""}: ${row.undeclared_keys.join(", ")}. `
      + "If one names the person, have it added as an alias before you erase.",
  ].filter(Boolean).map((note) => h("div", h("small.muted", note)));
}

// Fills countCells, which has an element for each row of entry.reviewFile, and related.
async function examineRows(page, entry, countCells, related) {
  const dryRun = { dry_run: true, count_matches: true };
  for (let offset = 0; offset < countCells.length; offset += countPageRowCount) {
    const request = { ...entry.reviewFile, ...dryRun, offset, limit: countPageRowCount };
    const { rows } = await sendFile(page, request);
    for (const [index, row] of rows.entries()) countCells[offset + index].replaceWith(describeCount(row.match_count), ...describeDryRun(row));
    if (!entry.subjects && rows.some((row) => row.match_count > 0)) related.addRows((await sendFile(page, { ...request, find_related: true })).rows.filter(isErasure));
  }
  // The identifiers of one person are examined together, so that none is taken for someone else.
  if (entry.subjects) related.addRows((await sendFile(page, { ...entry.file, ...dryRun, find_related: true })).rows);
}

// Files entry with additionalSubjects, which maps a line to subjects, and returns the rows of the answer.
// It is one request, because nothing ties those subjects to a person who is erased without them.
async function fileEntry(page, entry, additionalSubjects) {
  const { rows } = await sendFile(page, { ...entry.file, additional_subjects: additionalSubjects });
  return rows.map((row) => ({ ...row, hasRelated: row.line in additionalSubjects }));
}

// rows and notes are the result of a dry run of entry.reviewFile, whose lines are displayed as entry.lines. entry.file
// is filed. entry.subjects is set if the entry is one person.
export function renderReview(page, entry, { rows, notes }, showResults) {
  const countCells = rows.map(() => h("span.muted", "Counting…"));
  const related = new RelatedIdentifiers(!entry.subjects);
  const [progress, filingErrors] = [h("div", { role: "status" }, h("p.muted", "Looking for other identifiers in these records…")), h("div", { role: "alert" })];
  const refusedCount = rows.filter(isRefused).length;
  const personCount = entry.subjects ? 1 : rows.filter(isPerson).length;
  const eraseButton = createButton("button.danger", personCount === 1 ? "Erase permanently" : `Erase ${personCount} people permanently`, async () => {
    backButton.disabled = true;
    clearSearch();
    const error = await page.runExclusively(eraseButton, async () => showResults(await fileEntry(page, entry, related.getSelectedSubjects())), filingErrors);
    // The server derives the idempotency key from the content, so it also holds after a reload.
    if (error?.status === 0 || error?.status >= 500) {
      replaceContent(filingErrors, createNotice("warning", "The erasure may have been filed.",
        h("p", "The cluster did not confirm it. Try again, now or later: the same identifiers with the same reference are never filed twice."), h("small.muted", error.message)));
    }
    backButton.disabled = false;
  });
  // The counts and the other identifiers are what the user reviews, so the button waits for them or for their failure.
  eraseButton.disabled = true;
  examineRows(page, entry, countCells, related).then(() => replaceContent(progress), (error) => {
    for (const countCell of countCells) countCell.textContent = "Unknown";
    replaceContent(progress, createNotice("warning", "The review is incomplete.",
      h("p", `The records could not be counted or searched for other identifiers, which does not prevent the erasure: ${error.message}`)));
  }).finally(() => { eraseButton.disabled = false; });
  const backButton = createButton("button", "Back", () => history.back());
  return createCard(null, h("h2", { tabindex: -1 }, "Review"),
    notes.map((note) => h("p.muted", `${capitalizeText(note)}.`)),
    h("div.compact", createTable(["Line", "Entered", ">Matching records"], rows.map((row, index) => [
      row.line, describeRow(row, entry.lines), !isErasure(row) ? "–" : row.erased_by ? describeErasedRow(row) : countCells[index],
    ]))),
    related.element, progress,
    refusedCount > 0 ? createNotice("bad", `${formatQuantity(refusedCount, "line is", "lines are")} refused.`, h("p", "Nothing was filed. Go back, and correct or remove each refused line."))
      : createNotice("warning", "This cannot be undone.", h("p", "Every record with one of these identifiers is removed, and so are the other spans and logs of the person's traces. All future records with one of the identifiers are dropped.")),
    filingErrors,
    h("div.actions", backButton, refusedCount === 0 && eraseButton));
}

// rows holds no identifier.
export function renderResults(rows) {
  const refusedCount = rows.filter(isRefused).length;
  const [erasureCount, personCount] = [isErasure, isPerson].map((predicate) => rows.filter(predicate).length);
  const describeErasure = (row) => [
    createErasureLink(row), " ", row.hasRelated && createBadge("neutral", "With other identifiers"), " ", row.replayed && createBadge("neutral", "Filed earlier"),
  ];
  return createCard(null, h("h2", { tabindex: -1 }, `${formatQuantity(erasureCount, "erasure")} filed`, personCount < erasureCount && ` for ${formatQuantity(personCount, "person", "people")}`),
    refusedCount > 0 && createNotice("bad", `${formatQuantity(refusedCount, "line was", "lines were")} refused.`),
    h("div.compact", createTable(["Line", "Erasure", "Reference"], rows.filter((row) => !row.duplicate_of_line).map((row) => [
      row.line, isRefused(row) ? describeRefusal(row) : describeErasure(row), row.reference || "–",
    ]))),
    h("div.actions", h("a.button.primary", { href: "#/erasures", onclick: resetErasureList }, "Follow the erasures")));
}
