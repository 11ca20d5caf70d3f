// The form that files erasures, and the order of its steps.
import { createButton, createCard, createElement as h, createField, createForm, createHeading, createInput, createSelect, privateInputAttributes } from "./dom.js";
import { renderResults, renderReview, sendFile } from "./filing_review.js";

// maxRowCount bounds the queries of a review, three for each identifier.
const maxRowCount = 200;

// The draft until it is filed, and the results of the last filing of several people, outlast the page
// in the memory of the tab. An entry of the history holds only the name of a step and a random ID.
const emptyDraft = { isSeveral: false, subjects: [{ key: "user.id", value: "" }], listKey: "user.id", text: "", reference: "", literal: false };
let draft = emptyDraft;
let lastResults;

// Returns the entry that renderReview takes.
function convertDraft() {
  const options = { reference: draft.reference.trim(), literal: draft.literal };
  if (draft.isSeveral) {
    const file = { ...options, text: draft.text, default_key: draft.listKey };
    return { file, reviewFile: file, lines: draft.text.split("\n") };
  }
  const subjects = draft.subjects.map(({ key, value }) => ({ key, value: value.trim() })).filter((subject) => subject.value !== "");
  return {
    subjects,
    file: { ...options, text: JSON.stringify({ subjects }) },
    // With a line for each identifier, each has its own check and count.
    reviewFile: { ...options, text: subjects.map((subject) => JSON.stringify(subject)).join("\n") },
    lines: subjects.map((subject) => subject.value),
  };
}

function renderEntry(keys, showReview, page) {
  const keyOptions = keys.map((key) => [key, key]);
  const reference = createInput({ id: "reference", maxlength: 256, placeholder: "CASE-1042", value: draft.reference });
  const subjectRows = h("div.rows");
  const listKey = createSelect(keyOptions, draft.listKey);
  const list = h("textarea", { id: "people", rows: 8, ...privateInputAttributes }, draft.text);
  const literal = h("input", { type: "checkbox", checked: draft.literal });
  const errors = h("div", { role: "alert" });

  function addSubjectRow({ key, value }) {
    const input = createInput({ "aria-label": "Identifier", class: "subject", placeholder: "Value, exactly as in the telemetry", value });
    const row = h("div.row", createSelect(keyOptions, key, { "aria-label": "Kind of identifier" }), input,
      subjectRows.children.length > 0 && createButton("button", "Remove", () => { row.remove(); saveDraft(); addButton.focus(); }));
    subjectRows.append(row);
    input.focus();
  }
  const addButton = createButton("button.link", "+ Add another identifier of this person", () => addSubjectRow({ key: "user.email", value: "" }));
  draft.subjects.forEach(addSubjectRow);

  const onePerson = h("fieldset", { hidden: draft.isSeveral }, h("legend", "Identifiers"), subjectRows, addButton);
  const severalPeople = h("div.rows", { hidden: !draft.isSeveral }, createField("Kind of identifier", listKey),
    createField("Identifiers, one person on each line", list, "You can paste two spreadsheet columns, the identifier and its case reference, with or without a header such as “Rider ID”, or a table whose header names the kinds, such as “user.id, user.email, reference”."));
  const createMode = (label, isSeveral) => h("label", h("input", {
    type: "radio", name: "mode", checked: isSeveral === draft.isSeveral, onchange: () => { onePerson.hidden = isSeveral; severalPeople.hidden = !isSeveral; },
  }), label);

  function saveDraft() {
    const subjects = [...subjectRows.children].map((row) => ({ key: row.querySelector("select").value, value: row.querySelector("input").value }));
    draft = { isSeveral: onePerson.hidden, subjects, listKey: listKey.value, text: list.value, reference: reference.value, literal: literal.checked };
  }

  const submit = () => page.runAction(async () => {
    saveDraft();
    const entry = convertDraft();
    if (entry.reviewFile.text.trim() === "") throw new Error("Enter at least one identifier.");
    const reviewedDraft = JSON.stringify(draft);
    // A late response or error must replace neither another review nor a form that was edited meanwhile.
    const isCurrent = () => errors.isConnected && JSON.stringify(draft) === reviewedDraft;
    const response = await sendFile(page, { ...entry.reviewFile, dry_run: true, limit: maxRowCount }).catch((error) => {
      if (isCurrent()) throw error;
    });
    if (!isCurrent()) return;
    const rowCount = response.row_count;
    if (rowCount > maxRowCount) throw new Error(`The list has ${rowCount} rows, and the limit is ${maxRowCount}. Use "tombline erase --file" for more.`);
    showReview(entry, response);
  }, errors);
  return h("section.card", { oninput: saveDraft, onchange: saveDraft }, createForm(submit,
    h("div.modes", { role: "radiogroup", "aria-label": "Number of people" }, createMode("One person", false), createMode("Several people", true)),
    onePerson, severalPeople,
    createField("Case reference (optional)", reference, "It is kept for ever and printed on the receipt, so it must not name the person."),
    h("label.option", literal, h("span", "Take the values literally", h("small.muted", "Only for a real identifier that the review refuses, such as “guest”. Everyone whose records hold it is erased."))),
    errors, h("button.primary", "Review")));
}

export function renderFiling(page) {
  const step = h("div");
  function showStep(content) {
    step.replaceChildren(content);
    content.querySelector(draft.isSeveral ? "h2, textarea" : "h2, .subject").focus();
  }
  function showResults(rows) {
    if (rows.length === 1 && rows[0].error) throw new Error(rows[0].error);
    draft = emptyDraft;
    if (rows.length === 1) return location.replace(`#/erasures/${rows[0].id}`);
    lastResults = { id: Math.random(), rows };
    history.replaceState({ resultsID: lastResults.id }, "");
    showStep(renderResults(rows));
  }
  function showReview(entry, response) {
    history.pushState({ step: "review" }, "");
    showStep(renderReview(page, entry, response, showResults));
  }
  if (lastResults && history.state?.resultsID === lastResults.id) {
    step.append(renderResults(lastResults.rows));
  } else {
    page.pollUntilDone(2000, async () => {
      const rules = await page.requestJSON("GET", "/rules");
      showStep(renderEntry(rules.keys.map((rule) => rule.key), showReview, page));
      return true;
    });
  }
  return h("div.page.narrow", createHeading("File an erasure", "Tombline keeps no readable copy of the identifiers that you enter here."), page.errors, step);
}
