// The latest verdict, and a sentence for everything that qualifies it.

import { createFigures, createNote, renderContent } from "./common/dom.js";
import { describeBandPlan, formatCount, formatNames, formatNumber, formatTime } from "./common/format.js";
import { describeWithdrawal } from "./withdrawal.js";

const REGISTRY_ADVICE = {
  unconfirmed: "If the registry was not rolled back, run `chanmesh cooperative confirm-registry`.",
  behind: "The registry has lost epochs, so start their agents or revoke them.",
  confirmed: "Start their agents, have them replace their documents, or revoke them.",
};

const countUnbound = ({ unbound }) => Object.values(unbound).reduce((sum, count) => sum + count, 0);

function listWarnings(status) {
  const { refuted, audit, nightly_waiting_for: awaited, nightly_waiting_count: awaitedCount } = status;
  const owners = Object.keys(status.unbound);
  return [
    owners.length &&
      `The verdict does not cover ${formatCount(countUnbound(status), "unbound constraint")} of ${formatNames(owners)}.`,
    status.unreported.length &&
      `Not reported since the coordinator's last cold start: ${formatNames(status.unreported)}. ` +
        `Their neighbours' results are incomplete. ${REGISTRY_ADVICE[status.registry]}`,
    refuted.length &&
      `This epoch is no solution of everything that is saved. It leaves out the unsatisfiable changes of ` +
        `${formatCount(refuted.length, "operator")}: ${formatNames(refuted)}.`,
    status.conflict_count && `The channels on the air violate ${formatCount(status.conflict_count, "constraint")}.`,
    ...describeWithdrawal(status.band_plan_schedule),
    audit &&
      `Audit of epoch ${audit.epoch}: ${audit.state}${audit.failed_at ? ` at ${audit.failed_at}` : ""}.`,
    awaited &&
      `A nightly run is in progress${awaited.length ? `, and waits for ${formatNames(awaited, awaitedCount)}` : ""}.`,
  ].filter(Boolean);
}

function describeSchedule({ settings, next_nightly_at: nextAt }) {
  if (!settings.nightly_time) return ["off"];
  if (!nextAt) return ["off", "", "The leader runs with --no-nightly."];
  return [`${settings.nightly_time} ${settings.timezone}`, "", `Next: ${formatTime(nextAt)}`];
}

// The counts are left out, because the outage may have changed each of them.
function renderStaleSummary(replicas) {
  const addresses = replicas.map(({ address }) => address).join(", ");
  renderContent(
    "summary",
    createFigures([["Verdict", "unknown", "unknown"]]),
    createNote("The rest of this page may be out of date.", "warning"),
    replicas.length > 1 &&
      createNote(
        `The replicas were ${addresses}. Run \`chanmesh cooperative page\` on the machine of another one.`,
        "warning",
      ),
  );
}

export function renderSummary(status, isStale) {
  const { changes, replicas, band_plan: plan } = status;
  const [unboundCount, downCount] = [countUnbound(status), Object.keys(status.down_replicas).length];
  if (isStale) return renderStaleSummary(replicas);
  const verdict = status.verdict ?? "none";
  renderContent(
    "summary",
    createFigures([
      ["Verdict", verdict, verdict === "solved" && unboundCount ? "warning" : verdict],
      ["Epoch", status.verdict ? status.epoch : "none"],
      ["Members online", formatNumber(status.online_count), "", `of ${formatNumber(status.member_count)}`],
      ["Changes not in force", formatNumber(changes.length)],
      ["Unbound constraints", formatNumber(unboundCount), unboundCount ? "warning" : ""],
      ["Replicas up", replicas.length, downCount ? "failure" : "", `of ${replicas.length + downCount}`],
      ["Nightly run", ...describeSchedule(status)],
      [
        "Band plan",
        plan ? formatCount(plan.bands.length, "band") : "none",
        "",
        plan && describeBandPlan(plan),
      ],
    ]),
    downCount > 0 &&
      createNote(`Replicas that are down: ${formatNames(Object.keys(status.down_replicas))}.`, "failure"),
    ...listWarnings(status).map((warning) => createNote(warning, "warning")),
  );
}
