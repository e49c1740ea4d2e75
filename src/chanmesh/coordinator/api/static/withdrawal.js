// Announces a band plan, shows its schedule, and takes it back.

import { createButton, createNote, findElement, renderContent } from "./common/dom.js";
import { formatChannel, formatNames, formatTime } from "./common/format.js";

const describeBands = (plan) =>
  formatNames(plan.bands.map(({ first, last }) => `${formatChannel(first, plan)} to ${formatChannel(last, plan)}`));

function announcePlan(session, form) {
  const fields = new FormData(form);
  const file = fields.get("plan");
  const times = ["start", "deadline"].filter((name) => fields.get(name));
  const query = new URLSearchParams(times.map((name) => [name, new Date(fields.get(name)).toISOString()]));
  const contentType = /\.toml$/i.test(file.name) ? "application/toml" : "application/json";
  // Without `confirm`, the coordinator refuses a withdrawal whose start has passed.
  session.runWrite(`Announcing ${file.name}`, async (client) => {
    await client.sendRequest("PUT", `band-plan?${query}`, { body: await file.text(), contentType });
    form.reset();
    return "done";
  });
}

function cancelWithdrawal(session, isAnnounced) {
  const effect = isAnnounced ? "No cell is retuned." : "The previous plan returns, and moved cells stay where they are.";
  if (!confirm(`Take the withdrawal back? ${effect}`)) return;
  session.runWrite("Taking the withdrawal back", async (client) => {
    await client.sendRequest("DELETE", `band-plan/withdrawal?part=${isAnnounced ? "announcement" : "withdrawal"}`);
    return "done";
  });
}

export function renderWithdrawal({ band_plan_schedule: { announcement, deadline, revocable_plan } }, session) {
  const ending = announcement?.deadline_at
    ? `and those left go off at ${formatTime(announcement.deadline_at)}`
    : "without a deadline";
  renderContent(
    "withdrawal-state",
    deadline && createNote(`Cells are moving. Those still outside the plan go off at ${formatTime(deadline.at)}.`, "warning"),
    announcement &&
      createNote(
        `A plan with ${describeBands(announcement.plan)} is announced. ` +
          `Cells move from ${formatTime(announcement.start_at)}, ${ending}.`,
        "warning",
      ),
    (announcement || deadline || revocable_plan) && createButton("Take it back", () => cancelWithdrawal(session, Boolean(announcement))),
  );
  findElement("#withdrawal form").onsubmit = (event) => {
    event.preventDefault();
    announcePlan(session, event.target);
  };
}
