// Saves changes. The agent enforces the guards on consent, and the user confirms what it reports.

import { formatCount } from "./common/format.js";
import { showNotice } from "./common/notices.js";
import { LARGE_REQUEST } from "./state.js";

// `change` has `description`, `method`, `resource`, and optionally `body` (JSON text) and the expected `revision`.
// Its optional `confirmChange(client)` resolves to false if the user cancels.
export function saveChange(session, change, handleSave) {
  const { description, method, resource, body, revision, confirmChange } = change;
  return session.runWrite(description, async (client) => {
    if (confirmChange && !(await confirmChange(client))) return null;
    const send = (query) =>
      client.sendRequest(method, resource + query, { body, revision, ...LARGE_REQUEST });
    const shown = new Set();
    let reply;
    // A neighbour's change during a prompt can add effects.
    while (!reply) {
      try {
        reply = await send("");
      } catch (error) {
        if (error.body?.code !== "consent_change") throw error;
        const messages = error.body.changes.map(({ message }) => `This change ${message}.`);
        const effects = messages.filter((message) => !shown.has(message));
        if (!effects.length) reply = await send(`${resource.includes("?") ? "&" : "?"}force=true`);
        else if (!confirm(`${effects.join("\n")}\n\nSave it?`)) return null;
        for (const effect of effects) shown.add(effect);
      }
    }
    handleSave?.();
    if (reply.body.warning) showNotice(reply.body.warning, true);
    return `saved as revision ${reply.body.revision}`;
  });
}

// The decision carries the terms that the page shows, so it cannot apply to a later edit by the neighbour.
export function buildConsentChange(decision, items) {
  const constraints = items.map(({ operator, name, constraint }) => ({ operator, name, constraint }));
  const operatorCount = new Set(items.map(({ operator }) => operator)).size;
  const subject =
    items.length === 1
      ? `${items[0].name} of ${items[0].operator}`
      : `${formatCount(items.length, "constraint")} of ${formatCount(operatorCount, "neighbour")}`;
  return {
    description: `${decision === "accept" ? "Accepting" : "Declining"} ${subject}`,
    method: "POST",
    resource: "consent",
    body: JSON.stringify({ decision, constraints }),
  };
}

export function buildPatchChange(description, body, revision) {
  return { description, method: "PATCH", resource: "document", body, revision };
}
