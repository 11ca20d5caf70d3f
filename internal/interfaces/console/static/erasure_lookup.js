// The erasures that cover one identifier, which travels only in the body of a request.
import { createCard, createElement as h, createField, createForm, createHeading, createInput, createNotice, createSelect, replaceContent } from "./dom.js";
import { createErasureTable } from "./erasure_list.js";

function renderResult({ is_erased: isErased, erasures }) {
  if (!isErased) return createNotice("warning", "No erasure covers this identifier.", h("p", "It is compared exactly as the telemetry has it."));
  if (erasures.length === 0) {
    return createNotice("warning", "An erasure was filed, but its entry was lost with the ledger.", h("p", "Its records are hidden. File it again to learn that they are gone, and to get a receipt."));
  }
  const notice = erasures.some((erasure) => erasure.state === "completed") ? createNotice("good", "This identifier is erased.", h("p", "The receipt of each completed erasure below covers it."))
    : createNotice("warning", "An erasure is filed, but not completed.", h("p", "The records are hidden, but a copy may remain on a disk, and there is no receipt yet."));
  return [notice, createCard(null, createErasureTable(erasures))];
}

export function renderErasureLookup(page) {
  const key = createSelect([["user.id", "user.id"]], "user.id");
  const result = h("div.page", { role: "status" });
  // An answer belongs to the fields as they were, so each edit and each lookup discards those on their way.
  let version = 0;
  const clearResult = () => {
    replaceContent(result);
    return ++version;
  };
  const value = createInput({ required: true, autofocus: true, oninput: clearResult });
  const lookUp = () => page.runAction(async () => {
    const requestedVersion = clearResult();
    const answer = await page.requestJSON("POST", "/erasures/lookup", { subjects: [{ key: key.value, value: value.value }] }).catch((error) => {
      if (version === requestedVersion) throw error;
    });
    if (version === requestedVersion) replaceContent(result, renderResult(answer.results[0]));
  });
  key.addEventListener("change", clearResult);
  page.runAction(async () => {
    const rules = await page.requestJSON("GET", "/rules");
    key.append(...rules.keys.filter((rule) => rule.key !== "user.id").map((rule) => h("option", rule.key)));
  });
  return [
    createHeading("Look up a person", "A receipt names nobody. Enter an identifier to find the erasures that cover it."),
    createCard(null, createForm(lookUp, h("div.row", createField("Kind of identifier", key), h("div.subject", createField("Identifier", value)), h("button.primary", "Look up")))),
    page.errors, result,
  ];
}
