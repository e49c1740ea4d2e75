"""What an agent stores: revisions, the committed state, past results and the rows of attempts."""
