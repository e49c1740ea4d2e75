// Announces a band plan, shows its schedule, and takes it back.

import { createButton, createNote, findElement, renderContent } from "./common/dom.js";
import { formatChannel, formatFrequency, formatNumber, formatTime, replacePhrases } from "./common/format.js";

const MAX_LISTED_BAND_COUNT = 8;

// The coordinator's advice names the options of the command.
const PAGE_PHRASES = [
  [/announce it with --start or, to go ahead now, use --yes.*/, "choose a start in the future"],
  [/use --(yes|force)\b.*/, "run `chanmesh cooperative band-plan FILE --$1`"],
  [/with --deadline/, "in the form"],
];

function describeBands(plan) {
  const describeBand = ({ first, last, step }) => {
    const end = ` to ${formatChannel(last, plan)} step ${formatFrequency(step * plan.unit_hz)}`;
    return formatChannel(first, plan) + (first < last ? end : "");
  };
  const hiddenCount = plan.bands.length - MAX_LISTED_BAND_COUNT;
  const suffix = hiddenCount > 0 ? ` and ${formatNumber(hiddenCount)} more bands` : "";
  return plan.bands.slice(0, MAX_LISTED_BAND_COUNT).map(describeBand).join(", ") + suffix;
}

export function describeWithdrawal({ announcement, deadline }) {
  const ending = announcement?.deadline_at
    ? `and those left go off at ${formatTime(announcement.deadline_at)}`
    : "without a deadline";
  return [
    deadline && `Cells are moving. Those still outside the plan go off at ${formatTime(deadline.at)}.`,
    announcement &&
      `A plan with ${describeBands(announcement.plan)} is announced. ` +
        `Cells move from ${formatTime(announcement.start_at)}, ${ending}.`,
  ].filter(Boolean);
}

function announcePlan(session, form) {
  const fields = new FormData(form);
  const file = fields.get("plan");
  const times = ["start", "deadline"].filter((name) => fields.get(name));
  const query = new URLSearchParams(times.map((name) => [name, new Date(fields.get(name)).toISOString()]));
  const contentType = /\.toml$/i.test(file.name) ? "application/toml" : "application/json";
  // Without `confirm`, the coordinator refuses a withdrawal whose start has passed.
  session.runWrite(`Announcing ${file.name}`, async (client) => {
    try {
      await client.sendRequest("PUT", `band-plan?${query}`, { body: await file.text(), contentType });
    } catch (error) {
      if (error.body) error.message = replacePhrases(error.message, PAGE_PHRASES);
      throw error;
    }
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

export function renderWithdrawal({ band_plan_schedule: schedule }, session) {
  const { announcement, deadline, revocable_plan } = schedule;
  renderContent(
    "withdrawal-state",
    ...describeWithdrawal(schedule).map((sentence) => createNote(sentence, "warning")),
    (announcement || deadline || revocable_plan) && createButton("Take it back", () => cancelWithdrawal(session, Boolean(announcement))),
  );
  findElement("#withdrawal form").onsubmit = (event) => {
    event.preventDefault();
    announcePlan(session, event.target);
  };
}
