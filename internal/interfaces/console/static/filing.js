// The form that files erasures, and the order of its steps.
import { createButton, createCard, createElement as h, createField, createForm, createHeading, createInput, createSelect, privateInputAttributes } from "./dom.js";
import { renderResults, renderReview, sendFile } from "./filing_review.js";

// maxRowCount bounds the queries of a review, three for each identifier.
const maxRowCount = 200;

function renderEntry(keys, showReview, page) {
  const keyOptions = keys.map((key) => [key, key]);
  const reference = createInput({ id: "reference", maxlength: 256, placeholder: "CASE-1042" });
  const subjectRows = h("div.rows");
  const listKey = createSelect(keyOptions, "user.id");
  const list = h("textarea", { id: "people", rows: 8, ...privateInputAttributes });
  const literal = h("input", { type: "checkbox" });

  function addSubjectRow(key) {
    const input = createInput({ "aria-label": "Identifier", class: "grow subject", placeholder: "Value, exactly as in the telemetry" });
    const row = h("div.row", createSelect(keyOptions, key, { "aria-label": "Kind of identifier" }), input,
      subjectRows.children.length > 0 && createButton("button", "Remove", () => { row.remove(); addButton.focus(); }));
    subjectRows.append(row);
    input.focus();
  }
  const addButton = createButton("button.link", "+ Add another identifier of this person", () => addSubjectRow("user.email"));
  addSubjectRow("user.id");

  const onePerson = h("fieldset", h("legend", "Identifiers"), subjectRows, addButton);
  const severalPeople = h("div.rows", { hidden: true }, createField("Kind of identifier", listKey),
    createField("Identifiers, one person on each line", list, "You can paste two spreadsheet columns, the identifier and its case reference, or a table whose header names the kinds, such as “user.id, user.email, reference”."));
  const createMode = (label, isSeveral) => h("label", h("input", {
    type: "radio", name: "mode", checked: !isSeveral, onchange: () => { onePerson.hidden = isSeveral; severalPeople.hidden = !isSeveral; },
  }), label);

  // Returns the entry that renderReview takes.
  function readEntry() {
    const options = { reference: reference.value.trim(), literal: literal.checked };
    if (onePerson.hidden) {
      const file = { ...options, text: list.value, default_key: listKey.value };
      return { file, reviewFile: file, lines: list.value.split("\n") };
    }
    const subjects = [...subjectRows.children].map((row) => ({ key: row.querySelector("select").value, value: row.querySelector("input").value.trim() }))
      .filter((subject) => subject.value !== "");
    return {
      isOnePerson: true,
      file: { ...options, text: JSON.stringify({ subjects }) },
      // With a line for each identifier, each has its own check and count.
      reviewFile: { ...options, text: subjects.map((subject) => JSON.stringify(subject)).join("\n") },
      lines: subjects.map((subject) => subject.value),
    };
  }
  const submit = () => page.runAction(async () => {
    const entry = readEntry();
    if (entry.reviewFile.text.trim() === "") throw new Error("Enter at least one identifier.");
    const { row_count: rowCount, rows } = await sendFile(page, { ...entry.reviewFile, dry_run: true, limit: maxRowCount });
    if (rowCount > maxRowCount) throw new Error(`The list has ${rowCount} rows, and the limit is ${maxRowCount}. Use "tombline erase --file" for more.`);
    showReview(entry, rows);
  });
  return createCard(null, createForm(submit,
    h("div.modes", { role: "radiogroup", "aria-label": "Number of people" }, createMode("One person", false), createMode("Several people", true)),
    onePerson, severalPeople,
    createField("Case reference (optional)", reference, "It is kept for ever and printed on the receipt, so it must not name the person."),
    h("label.option", literal, h("span", "Take the values literally", h("small.muted", "Only for a real identifier that the review refuses, such as “guest”. Everyone whose records hold it is erased."))),
    h("button.primary", "Review")));
}

export function renderFiling(page) {
  const step = h("div");
  let form;
  function showStep(content) {
    step.replaceChildren(content);
    content.querySelector("h2, .subject").focus();
  }
  function showResults(rows, lines) {
    if (rows.length > 1) return showStep(renderResults(rows, lines));
    if (rows[0].error) throw new Error(rows[0].error);
    location.hash = `#/erasures/${rows[0].id}`;
  }
  const showReview = (entry, rows) => showStep(renderReview(page, entry, rows, () => showStep(form), (results) => showResults(results, entry.lines)));
  page.pollUntilDone(2000, async () => {
    const rules = await page.requestJSON("GET", "/rules");
    form = renderEntry(rules.keys.map((rule) => rule.key), showReview, page);
    showStep(form);
    return true;
  });
  return h("div.page.narrow", createHeading("File an erasure", "Tombline keeps no readable copy of the identifiers that you enter here."), page.errors, step);
}
