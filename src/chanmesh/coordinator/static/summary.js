// The latest verdict, and a sentence for everything that qualifies it.

import { createFigures, createNote, renderContent } from "./common/dom.js";
import { describeBandPlan, formatCount, formatNames, formatNumber } from "./common/format.js";

function listWarnings({ refuted, audit, nightly_waiting_for: awaited }) {
  return [
    refuted.length &&
      `This epoch is no solution of everything that is saved. It leaves out the unsatisfiable changes of ` +
        `${formatCount(refuted.length, "operator")}: ${formatNames(refuted)}.`,
    audit &&
      `Audit of epoch ${audit.epoch}: ${audit.state}${audit.failed_at ? ` at ${audit.failed_at}` : ""}.`,
    awaited &&
      `A nightly run is in progress${awaited.length ? `, and waits for ${formatNames(awaited)}` : ""}.`,
  ].filter(Boolean);
}

export function renderSummary(status, isStale) {
  const { settings, changes, band_plan: plan } = status;
  const verdict = isStale ? "unknown" : (status.verdict ?? "none");
  renderContent(
    "summary",
    createFigures([
      ["Verdict", verdict, verdict],
      ["Epoch", status.verdict ? status.epoch : "none"],
      ["Members online", formatNumber(status.online_count), "", `of ${formatNumber(status.member_count)}`],
      ["Changes not in force", formatNumber(changes.length)],
      ["Nightly run", settings.nightly_time ?? "off", "", settings.nightly_time && settings.timezone],
      [
        "Band plan",
        plan ? formatCount(plan.bands.length, "band") : "none",
        "",
        plan && describeBandPlan(plan),
      ],
    ]),
    ...listWarnings(status).map((warning) => createNote(warning, "warning")),
  );
}
