// The operator's page.

import { renderAvailability } from "./availability.js";
import { renderCells, renderRetunings } from "./cells.js";
import { ApiClient } from "./common/api.js";
import { renderContent } from "./common/dom.js";
import { startPage } from "./common/session.js";
import { renderConflicts } from "./conflicts.js";
import { renderNeighbourConstraints, renderRequests, renderUnbound } from "./consent.js";
import { renderExplanation } from "./explanation.js";
import { renderDisclosure, renderNeighbours } from "./neighbours.js";
import { renderRadios } from "./radios.js";
import { renderSpreadsheets } from "./spreadsheets.js";
import { loadState } from "./state.js";
import { renderSummary } from "./summary.js";
import { renderWhatIf } from "./what-if.js";
import { renderWithdrawals } from "./withdrawals.js";

const RENDERERS = [
  renderSummary,
  renderWithdrawals,
  renderConflicts,
  renderRadios,
  renderCells,
  renderExplanation,
  renderAvailability,
  renderRequests,
  renderUnbound,
  renderSpreadsheets,
  renderWhatIf,
  renderRetunings,
  renderNeighbourConstraints,
  renderDisclosure,
  renderNeighbours,
];

startPage({
  serverName: "agent",
  createClient: ({ operator, token }) =>
    new ApiClient(`v1/operators/${encodeURIComponent(operator)}/`, token),
  loadState,
  renderState(state, isStale, session) {
    renderContent("operator", state.status.operator);
    // A stale result is dropped, because its channels may belong to a neighbour by now.
    const dropped = isStale && { result: null, radios: null, status: { ...state.status, last_known: null } };
    const shown = { ...state, isStale, ...dropped };
    for (const render of RENDERERS) render(shown, session);
  },
});
