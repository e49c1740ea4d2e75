"""A whole cluster on loopback: real processes, TLS sockets and stores."""

import contextlib
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from chanmesh.model.document import Document
from chanmesh.net.descriptors import get_open_file_limit, raise_open_file_limit
from chanmesh.testing.launcher.driver import ClusterDriver
from chanmesh.testing.launcher.etcd import reserve_loopback_port, reserve_port
from chanmesh.testing.launcher.layout import ClusterOptions, choose_process_count, count_cores, plan_processes
from chanmesh.testing.launcher.machine import Machine
from chanmesh.testing.launcher.manifests import Access
from chanmesh.testing.launcher.polling import retry_request
from chanmesh.testing.launcher.progress import ProgressCallback, ignore_progress
from chanmesh.testing.launcher.provisioning import create_empty_directory, provision_cluster
from chanmesh.testing.launcher.static_ports import find_static_ports

LOOPBACK_HOST = "127.0.0.1"


class LocalCluster(Machine):
    """Provisions a cluster in the empty `directory`. The first `solve` saves the documents.

        async with LocalCluster(documents, directory) as cluster:
            solve = await cluster.driver.solve("cold")
            await cluster.restart_process(cluster.get_operator_process("op1").name)
            results = await cluster.driver.read_results()

    Leaving the block kills the processes. With `is_detached`, it does so only after an exception.
    """

    def __init__(
        self,
        documents: Sequence[Document],
        directory: Path,
        options: ClusterOptions | None = None,
        on_progress: ProgressCallback = ignore_progress,
        is_detached: bool = False,
        dedicated_groups: Sequence[Sequence[str]] = (),
    ) -> None:
        options = options or ClusterOptions()
        raise_open_file_limit()
        process_count = choose_process_count(
            len(documents), options.process_count, count_cores(), get_open_file_limit()
        )
        create_empty_directory(directory)
        self._on_progress = on_progress
        self._is_detached = is_detached
        self._reservations = contextlib.ExitStack()
        processes = plan_processes(
            documents,
            [LOOPBACK_HOST],
            process_count,
            options.coordinator_count,
            self._reserve_port,
            dedicated_groups,
        )
        self.access = provision_cluster(
            documents, processes, options, directory, lambda _: directory, on_progress, writes_documents=False
        )
        self.driver = ClusterDriver(self.access, on_progress, documents)
        super().__init__(directory, is_detached)

    def read_access(self) -> Access:
        return self.access

    async def __aenter__(self) -> Self:
        try:
            await self.start(self._on_progress, saves_documents=False)
            if len(self.driver.coordinators) > 1:  # The first start is cold if an added replica leads.
                await self.supervise(retry_request(self.driver.get_cooperative_client().confirm_registry))
        except BaseException as error:
            await self.__aexit__(type(error))
            raise
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        with self._reservations:
            try:
                await self.driver.close()
            finally:
                if exception_type is not None or not self._is_detached:
                    await self.stop(grace_s=0)

    def _reserve_port(self, host: str) -> int:
        """No other program is assigned the port while its process is down."""
        if self._is_detached:
            # The reservation ends with this program, and `cluster up` needs the port again after `down`.
            return reserve_port(self._reservations, host, find_static_ports([host]).start)
        return reserve_loopback_port(self._reservations)
