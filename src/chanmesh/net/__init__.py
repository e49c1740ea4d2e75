"""What both kinds of process need from the network: identities, TLS, injected conditions, HTTP replies."""
