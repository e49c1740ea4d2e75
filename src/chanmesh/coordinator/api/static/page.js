// The cooperative's page.

import { renderArchive } from "./archive.js";
import { ApiClient } from "./common/api.js";
import { startPage } from "./common/session.js";
import { getQuery } from "./common/table.js";
import { renderHistory } from "./history.js";
import { MAX_FOUND_COUNT, renderMembers, renderReplicas } from "./members.js";
import { renderMode } from "./mode.js";
import { renderAttempts, renderChanges } from "./progress.js";
import { renderSummary } from "./summary.js";
import { renderWithdrawal } from "./withdrawal.js";

// The status names only the members that need attention, so the search asks for the others.
async function loadState(client) {
  const query = new URLSearchParams({ name: getQuery(), limit: MAX_FOUND_COUNT });
  const [status, found] = await Promise.all([
    client.readResource("status"),
    getQuery() ? client.readResource(`members?${query}`) : [],
  ]);
  return { ...status, found };
}

startPage({
  serverName: "coordinator",
  createClient: ({ token }) => new ApiClient("v1/", token),
  loadState,
  renderState(status, isStale, session) {
    renderSummary(status, isStale);
    renderChanges(status);
    renderAttempts(status, session);
    renderMode(status, session);
    renderWithdrawal(status, session);
    renderMembers(status);
    renderReplicas(status);
    renderHistory(status);
    renderArchive(session);
  },
});
