// The erasures that cover one identifier, which travels only in the body of a request.
import { createCard, createElement as h, createField, createForm, createHeading, createInput, createNotice, createSelect, replaceContent } from "./dom.js";
import { createErasureTable } from "./erasure_list.js";

function renderResult({ is_erased: isErased, erasures }) {
  if (!isErased) return createNotice("warning", "No erasure covers this identifier.", h("p", "It is compared exactly as the telemetry has it."));
  return [
    createNotice("good", "This identifier is erased.", h("p", erasures.length > 0 ? "The receipt of each erasure below covers it." : "The entry of its erasure was lost with the ledger. File it again to get a receipt.")),
    erasures.length > 0 && createCard(null, createErasureTable(erasures)),
  ];
}

export function renderErasureLookup(page) {
  const key = createSelect([["user.id", "user.id"]], "user.id");
  const result = h("div.page", { role: "status" });
  const value = createInput({ required: true, autofocus: true, oninput: () => replaceContent(result) });
  const lookUp = () => page.runAction(async () => {
    replaceContent(result);
    const { results } = await page.requestJSON("POST", "/erasures/lookup", { subjects: [{ key: key.value, value: value.value }] });
    replaceContent(result, renderResult(results[0]));
  });
  key.addEventListener("change", () => replaceContent(result));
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
