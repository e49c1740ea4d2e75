"""The radios of a `MemoryBackend`. Each cell is on its target, unless the test sets it in `cells`."""

from chanmesh.model.clearance import CellStatus, RetuningCounts
from chanmesh.model.instructions import Instructions, RadioStatus
from chanmesh.model.observation import ConflictList


class MemoryRadios:
    def __init__(self, backend):
        self._backend = backend
        self.cells = {}
        self.counts = RetuningCounts(0, 0.0, 0, 0)
        self.requests = []

    def count_retunings(self):
        return self.counts

    async def read_status(self):
        result = self._backend.results[-1]
        cells = {
            name: CellStatus("on_air", channel, channel, True, claims=(channel,))
            for name, channel in (result.channels or {}).items()
        }
        return RadioStatus("manual", result.epoch, 0, cells | self.cells, "UTC")

    async def list_conflicts(self):
        return ConflictList(self._backend.results[-1].epoch, ())

    async def request_instructions(self, request, timeout_s):
        return Instructions(await self._record_request(request), "1", result=self._backend.results[-1])

    def release_watcher(self, watcher):
        self.requests.append(watcher)

    async def confirm_radios(self, confirmation):
        return await self._record_request(confirmation)

    async def force_clearance(self, cell, target, idempotency_key):
        return await self._record_request(cell)

    async def set_manual_mode(self):
        return await self._record_request("manual")

    async def _record_request(self, request):
        self.requests.append(request)
        return await self.read_status()
