"""What agent processes and coordinator replicas both use: their frames, the policy and flow control."""
