"""Wire messages between agents, and between an agent and the leader."""
