// The declarations of the services that only riders use.
import { confirmAction, createButton, createCard, createElement as h, createEmptyState, createField, createForm, createHeading, createInput, createTable } from "./dom.js";
import { formatTime } from "./format.js";

export function renderRiderServices(page) {
  const list = h("div");
  const name = createInput({ id: "service-name", required: true, maxlength: 256, pattern: ".*\\S.*", placeholder: "rider-app" });
  const changeDeclaration = async (method, serviceName) => showServices(await page.requestJSON(method, `/rider-services/${encodeURIComponent(serviceName)}`));

  function showServices({ services }) {
    list.replaceChildren(services.length === 0 ? createEmptyState("No service is declared.") : createTable(["Service", "Declared", ">"], services.map((service) => [
      h("span.code", service.name), formatTime(service.declared_at),
      createButton("button", "Revoke", () => page.runAction(() => changeDeclaration("DELETE", service.name)), { "aria-label": `Revoke ${service.name}` }),
    ])));
  }

  const declareService = () => page.runAction(async () => {
    const serviceName = name.value.trim();
    const message = `If a driver or an employee also uses ${serviceName}, their device can be erased with a rider, and all its later records are dropped.`;
    if (!await confirmAction("Do only riders use this service?", message, "Only riders use it")) return;
    await changeDeclaration("PUT", serviceName);
    name.value = "";
  });

  page.pollUntilDone(2000, async () => {
    showServices(await page.requestJSON("GET", "/rider-services"));
    return true;
  });
  return [
    createHeading("Rider services", "Only in a service that riders alone use does a device or a session beside a rider's ID count as that rider's. Changes need the scope admin, and are audited."),
    createCard(null, createForm(declareService, h("div.row", h("div.subject", createField("Service name, exactly as in service.name", name)), h("button.primary", "Declare")))),
    page.errors, createCard(null, list),
  ];
}
