// The form that files erasures: entry, review with match counts, and result.
import { createBadge, createButton, createCard, createElement as h, createField, createForm, createHeading, createInput, createNotice, createSelect, createTable, privateInputAttributes, replaceContent } from "./dom.js";
import { createErasureLink } from "./erasure_list.js";
import { formatCount, formatQuantity } from "./format.js";
import { clearSearch } from "./search.js";
import { signals } from "./selection.js";

// maxPersonCount bounds the count requests of a review, three for each identifier.
const maxPersonCount = 200;
const countConcurrency = 2;

// A tab separates the columns that a spreadsheet copies.
function parsePeople(text, key, defaultReference) {
  const requests = [];
  for (const [index, line] of text.split("\n").entries()) {
    if (line.trim() === "") continue;
    const [value, reference, ...rest] = line.split("\t").map((cell) => cell.trim());
    if (value === "" || rest.some(Boolean)) throw new Error(`Line ${index + 1} must hold one identifier, optionally followed by a tab and a case reference.`);
    requests.push({ subjects: [{ key, value }], reference: reference || defaultReference });
  }
  if (requests.length > maxPersonCount) throw new Error(`The list has ${requests.length} people, and the limit is ${maxPersonCount}. Use "tombline erase --file" for more.`);
  return requests;
}

// Returns the reasons to doubt that subject is the intended identifier or that reference is anonymous.
function listWarnings({ value }, reference) {
  return [
    /^\d(\.\d+)?E\+\d+$|^\d+\.0+$|^\d{1,3}(,\d{3})+$/i.test(value) && "Looks reformatted by a spreadsheet",
    /[\p{C}\p{Z}\u2010-\u2015]/u.test(value.replaceAll(" ", "")) && "Has an invisible or typographic character",
    reference.toLowerCase().includes(value.toLowerCase()) && "Appears in the reference, which is kept for ever",
  ].filter(Boolean);
}

async function countMatches(page, { key, value }) {
  const answers = await Promise.all(signals.map(([signal]) => page.requestJSON("POST", "/count", { signal, filters: [{ key, op: "eq", value }] })));
  return answers.reduce((sum, answer) => sum + answer.count, 0);
}

function renderEntry(keys, showReview, page) {
  const keyOptions = keys.map((key) => [key, key]);
  const reference = createInput({ id: "reference", maxlength: 256, placeholder: "CASE-1042" });
  const subjectRows = h("div.rows");
  const listKey = createSelect(keyOptions, "user.id");
  const list = h("textarea", { id: "people", rows: 8, ...privateInputAttributes });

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
    createField("Identifiers, one person on each line", list, "You can paste two spreadsheet columns: the identifier and its case reference."));
  const createMode = (label, isSeveral) => h("label", h("input", {
    type: "radio", name: "mode", checked: !isSeveral, onchange: () => { onePerson.hidden = isSeveral; severalPeople.hidden = !isSeveral; },
  }), label);

  function readRequests() {
    if (onePerson.hidden) return parsePeople(list.value, listKey.value, reference.value.trim());
    const subjects = [...subjectRows.children].map((row) => ({ key: row.querySelector("select").value, value: row.querySelector("input").value.trim() }))
      .filter((subject) => subject.value !== "");
    return subjects.length > 0 ? [{ subjects, reference: reference.value.trim() }] : [];
  }
  const submit = () => page.runAction(() => {
    const requests = readRequests();
    if (requests.length === 0) throw new Error("Enter at least one identifier.");
    showReview(requests);
  });
  return createCard(null, createForm(submit,
    h("div.modes", { role: "radiogroup", "aria-label": "Number of people" }, createMode("One person", false), createMode("Several people", true)),
    onePerson, severalPeople,
    createField("Case reference (optional)", reference, "It is kept for ever and printed on the receipt, so it must not name the person."),
    h("button.primary", "Review")));
}

function renderReview(page, requests, showEntry, showResults) {
  const items = requests.flatMap(({ subjects, reference }) => subjects.map((subject) => ({ subject, reference, countCell: h("span.muted", "Counting…") })));
  const [queue, countNotice] = [[...items], h("div", { role: "status" })];
  async function countQueuedItems() {
    for (let item; (item = queue.shift()); ) {
      try {
        const count = await countMatches(page, item.subject);
        item.countCell.replaceWith(count > 0 ? h("strong", formatCount(count)) : createBadge("warning", "None: check the spelling"));
      } catch (error) {
        for (const { countCell } of [item, ...queue.splice(0)]) countCell.textContent = "Unknown";
        replaceContent(countNotice, h("p.muted", `The records could not be counted, which does not prevent the erasure: ${error.message}`));
      }
    }
  }
  for (let index = 0; index < countConcurrency; index++) countQueuedItems();

  // With one key for each review, a second click after a lost answer files nothing twice.
  const headers = { "Idempotency-Key": `console-${crypto.randomUUID()}` };
  const eraseButton = createButton("button.danger", requests.length === 1 ? "Erase permanently" : `Erase ${requests.length} people permanently`, async () => {
    eraseButton.disabled = true;
    queue.length = 0;
    clearSearch();
    await page.runAction(async () => showResults((await page.requestJSON("POST", "/erasures/batch", { requests }, headers)).results));
    eraseButton.disabled = false;
  });
  return createCard(null, h("h2", { tabindex: -1 }, "Review"),
    createTable(["Kind", "Identifier", "Reference", ">Stored records"], items.map(({ subject, reference, countCell }) => [
      subject.key, [h("span.code", subject.value), listWarnings(subject, reference).map((warning) => h("div", createBadge("warning", warning)))], reference || "–", countCell,
    ])),
    countNotice,
    createNotice("warning", "This cannot be undone.", h("p", "Every record with one of these identifiers is removed, and all future records with one of them are dropped.")),
    h("div.actions", createButton("button", "Back", () => { queue.length = 0; showEntry(); }), eraseButton));
}

function renderResults(results) {
  const refusedCount = results.filter((result) => result.error).length;
  return createCard(null, h("h2", { tabindex: -1 }, `${formatQuantity(results.length - refusedCount, "erasure")} filed`),
    refusedCount > 0 && createNotice("bad", `${formatQuantity(refusedCount, "request was", "requests were")} refused.`),
    createTable(["Person", "Erasure", "Reference"], results.map((result, index) =>
      (result.error ? [index + 1, createBadge("bad", "Refused"), result.error.message] : [index + 1, createErasureLink(result), result.reference || "–"]))),
    h("div.actions", h("a.button.primary", { href: "#/erasures" }, "Follow the erasures")));
}

export function renderFiling(page) {
  const step = h("div");
  let entry;
  function showStep(content) {
    step.replaceChildren(content);
    content.querySelector("h2, .subject").focus();
  }
  function showResults(results) {
    if (results.length > 1) return showStep(renderResults(results));
    if (results[0].error) throw new Error(results[0].error.message);
    location.hash = `#/erasures/${results[0].id}`;
  }
  page.pollUntilDone(2000, async () => {
    const rules = await page.requestJSON("GET", "/rules");
    entry = renderEntry(rules.keys.map((rule) => rule.key), (requests) => showStep(renderReview(page, requests, () => showStep(entry), showResults)), page);
    showStep(entry);
    return true;
  });
  return h("div.page.narrow", createHeading("File an erasure", "Tombline keeps no readable copy of the identifiers that you enter here."), page.errors, step);
}
