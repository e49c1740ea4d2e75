"""What a store knows about its own age, and the shared record that replaces it. See docs/recovery.md."""
