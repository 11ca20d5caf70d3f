// The identifiers that a review has found beside the entered ones, and the selection of those to erase too.
import { createBadge, createButton, createElement as h, createTable } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const sharingBadges = { none: ["good", "With nobody else"], others: ["bad", "Also with someone else"], unknown: ["warning", "May belong to someone else"] };

export class RelatedIdentifiers {
  element = h("div.rows.compact");
  // Each choice has a row of a dry run, one of its related identifiers and a checkbox.
  #choices = [];
  #omittedCount = 0;
  #showsLines;

  constructor(showsLines) {
    this.#showsLines = showsLines;
  }

  // Adds the related identifiers of rows.
  addRows(rows) {
    for (const row of rows) {
      this.#omittedCount += row.omitted_related_count ?? 0;
      this.#choices.push(...(row.related ?? []).map((identifier) => ({ row, identifier, checkbox: h("input", { type: "checkbox", autocomplete: "off" }) })));
    }
    if (this.#choices.length > 0) this.#render();
  }

  // Returns an object that maps the line of each row with selected identifiers to their subjects.
  getSelectedSubjects() {
    const choicesByLine = Map.groupBy(this.#choices.filter(({ checkbox }) => checkbox.checked), ({ row }) => row.line);
    return Object.fromEntries([...choicesByLine].map(([line, choices]) => [line, choices.map(({ identifier: { key, value } }) => ({ key, value }))]));
  }

  #render() {
    const unshared = this.#choices.filter(({ identifier }) => identifier.sharing === "none");
    const selectUnshared = () => unshared.forEach(({ checkbox }) => { checkbox.checked = true; });
    this.element.replaceChildren(h("div.rows",
      h("h2", "Other identifiers in these records"),
      h("p.muted", "Their other records, such as those from before a login, stay unless you select them. After this erasure nothing ties them to the person."),
      createTable(["Erase too", ">Other records"], this.#choices.map(({ row, identifier, checkbox }) => [
        h("label.option", checkbox, h("span", h("span.code.entered", identifier.value),
          h("small.muted", identifier.attribute ?? identifier.key, this.#showsLines && ` · line ${row.line}`), createBadge(...sharingBadges[identifier.sharing]),
          identifier.undeclared_services && h("small.muted", `Not a rider service: ${identifier.undeclared_services.join(", ")}`))),
        formatCount(identifier.other_record_count),
      ])),
      this.#omittedCount > 0 && h("p.muted", `${formatQuantity(this.#omittedCount, "rarer identifier is", "rarer identifiers are")} not shown.`),
      this.#choices.some(({ identifier }) => identifier.undeclared_services) && h("p.muted", "Outside the ", h("a", { href: "#/erasures/rider-services" }, "services that only riders use"),
        ", the device beside a rider's ID can be a driver's. Select an identifier only if you know that it is the person's."),
      unshared.length > 0 && createButton("button.link", "Select those that occur with nobody else", selectUnshared)));
  }
}
