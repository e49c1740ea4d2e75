"""What every replica runs: its listeners, the connections of hosts, and the routing to the leader."""
