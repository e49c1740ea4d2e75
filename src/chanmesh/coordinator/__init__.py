"""The control plane: coordinator replicas, their registry, and the clients that talk to them.

    client, enrolment  --wire-->  hosts  --uplink-->  leadership  -->  core.Leader
    api_client  --HTTP-->  api  --^                       |      `->  administration
                                                       registry

Every replica (`replica`) holds hosts' connections and a copy of the directory, and relays in batches to
the one that holds the registry's lease. Only that leader reads or writes the registry's rows.
"""
