// Reads what the page shows from the agent.

export const LARGE_REQUEST = { timeoutMs: 60000 };
const MAX_LISTING_AGE_MS = 15000;
const MAX_READ_ATTEMPT_COUNT = 3;

// A hub's listings are large, so they are read again only if the status implies a change, or they are old.
async function loadListings(client, status, previous) {
  const revisions = [status.saved_revision, status.solved_revision, status.held];
  const key = JSON.stringify([revisions, status.retuned_epoch, status.consent_requests]);
  if (previous?.key === key && Date.now() - previous.loadedAt < MAX_LISTING_AGE_MS) return previous;
  const [neighbourConstraints, retunings, disclosure] = await Promise.all(
    ["neighbour-constraints", "retunings", "disclosure"].map((name) =>
      client.readOptional(name, LARGE_REQUEST),
    ),
  );
  return { key, loadedAt: Date.now(), neighbourConstraints, retunings, disclosure };
}

function hasSameTargets(radios, result) {
  const channels = result.assignment ?? result.in_force?.assignment ?? {};
  const targets = Object.entries(radios.cells).filter(([, { target }]) => target !== null);
  const isEqual = ([name, { target }]) => channels[name] === target;
  return targets.length === Object.keys(channels).length && targets.every(isEqual);
}

// A commit between the two reads repeats them, so that the page shows the targets of one epoch.
async function loadChannels(client, attemptNumber = 1) {
  const result = await client.readOptional("assignment?timeout=2");
  const radios = await client.readOptional("cells");
  if (!result || !radios || hasSameTargets(radios, result)) return [result, radios];
  return attemptNumber < MAX_READ_ATTEMPT_COUNT ? loadChannels(client, attemptNumber + 1) : [result, null];
}

// Resolve to those of the agent's last epoch, which needs no coordinator, or to null if it has none.
const readConflicts = async (client) => (await client.readOptional("conflicts", LARGE_REQUEST))?.conflicts ?? null;

// Resolve to the new state, or to `previous` if nothing has changed.
export async function loadState(client, previous) {
  // This read comes first, because it brings the status up to the latest epoch.
  const [result, radios] = await loadChannels(client);
  const status = await client.readResource("status");
  const isDocumentCurrent = previous?.saved.revision === status.saved_revision;
  const hasRefutation = result?.refuted_count || result?.status === "unsatisfiable";
  const [saved, listings, explanation, conflicts] = await Promise.all([
    isDocumentCurrent ? previous.saved : client.sendRequest("GET", "document", LARGE_REQUEST),
    loadListings(client, status, previous?.listings),
    hasRefutation ? client.readOptional("explanation", LARGE_REQUEST) : null,
    !result || result.conflicts ? readConflicts(client) : [],
  ]);
  const key = JSON.stringify([result, radios, { ...status, counters: null }, explanation, conflicts]);
  const isUnchanged = previous?.key === key && previous.saved === saved && previous.listings === listings;
  return isUnchanged
    ? previous
    : { key, result, radios, status, saved, listings, explanation, conflicts, plan: status.band_plan };
}
