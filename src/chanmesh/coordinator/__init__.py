"""The coordinator: its replicas, the leader among them, and their registry.

    control_client  --control_protocol-->  replica  --uplink-->  leadership  -->  core.Leader
    api.client  --HTTP-->  api.application  --^                      |
                                                                  registry

Every replica holds hosts' connections and a copy of the directory, and relays in batches to the one
that holds the registry's lease. Only that leader reads or writes the registry's rows.
"""
