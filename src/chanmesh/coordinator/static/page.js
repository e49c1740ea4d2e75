// The cooperative's page.

import { ApiClient } from "./common/api.js";
import { startPage } from "./common/session.js";
import { renderHistory } from "./history.js";
import { renderMembers, renderReplicas } from "./members.js";
import { renderAttempts, renderChanges } from "./progress.js";
import { renderSummary } from "./summary.js";

startPage({
  serverName: "coordinator",
  createClient: ({ token }) => new ApiClient("v1/", token),
  loadState: (client) => client.readResource("status"),
  renderState(status, isStale, session) {
    renderSummary(status, isStale);
    renderChanges(status);
    renderAttempts(status, session);
    renderMembers(status);
    renderReplicas(status);
    renderHistory(status);
  },
});
