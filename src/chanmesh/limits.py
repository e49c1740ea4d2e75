"""Stated limits. Each is far above real use, and input past one is refused at once."""

# Documents and patches
MAX_CHANNEL = 2**31 - 1
MAX_DOCUMENT_BYTES = 32 * 2**20
MAX_LINK_BYTES = 4 * 2**20
"""The constraints with one neighbour, as JSON. They travel in one frame."""
MAX_OPERATOR_NAME_LENGTH = 64
MAX_NAME_LENGTH = 128
MAX_CELL_COUNT = 2_000
MAX_CHANNEL_COUNT = 16_384
MAX_SHARED_WITH_COUNT = 200_000
MAX_RULE_COUNT = 200_000
MAX_CONSTRAINT_COUNT = 200_000
MAX_TUPLE_COUNT = 1_000_000
MAX_RANGE_COUNT = 2_048
"""The ranges of one `forbidden` entry: its rows of ranges times its cells."""
MAX_REPORTED_ERROR_COUNT = 200
MAX_INTERMODULATION_CELL_COUNT = 64
MAX_THREE_TRANSMITTER_CELL_COUNT = 32

# Spreadsheets
MAX_CHANNEL_LIST_LENGTH = 2**19
"""Characters of one list of channels."""
MAX_COLUMN_COUNT = 256
MAX_WORKBOOK_BYTES = 64 * 2**20
"""A workbook, unpacked."""
MAX_SHEET_COUNT = 64
MAX_SHEET_FIELD_COUNT = 2_000_000

# The band plan
MAX_BAND_COUNT = 1_024
MAX_INTERLEAVED_BAND_COUNT = 16
"""The bands that span one frequency."""
MAX_FREQUENCY_HZ = 3 * 10**12

# The agent's HTTP API, for each operator
MAX_REQUEST_RATE = 2_000
MAX_REQUEST_BURST = 4_000
MAX_CONCURRENT_REQUEST_COUNT = 1_024
MAX_POLL_TIMEOUT_S = 600
MAX_BODY_READ_TIMEOUT_S = 60
MAX_IDEMPOTENCY_KEY_LENGTH = 255

# A coordinator replica
MAX_CONTROL_CONNECTION_COUNT = 16_384
MAX_CONNECTIONS_PER_CERTIFICATE = 4
MAX_ANONYMOUS_CONNECTION_COUNT = 256
MAX_ANONYMOUS_FRAME_BYTES = 64 * 2**10
MAX_CONTROL_MESSAGE_BYTES = 8 * MAX_DOCUMENT_BYTES
"""The fragments of one frame. A `Sync` can hold the padded declarations of two documents."""
MAX_HOST_OPERATOR_COUNT = 200_000
MAX_WATCH_COUNT = 400_000
MAX_CONTROL_MESSAGE_RATE = 5_000
"""Messages per second for each operator of a host."""
MAX_EXTRA_HEARTBEAT_TIMEOUT_S = 12
MAX_WAITING_FOR_COUNT = 100
"""Operators that one message names as waited for."""
MAX_ENROLMENT_RATE = 200
MAX_ADMIN_REQUEST_RATE = 500
MAX_ADMIN_BODY_BYTES = 2**20
MAX_INVITATION_COUNT = 50_000
MAX_INVITATION_LIFETIME_S = 90 * 86_400

# The peer mesh. A message past one of these is dropped, and the sender's core retransmits it.
MAX_PEER_FRAME_BYTES = 16 * 2**20
MAX_PEER_BUFFER_BYTES = 16 * 2**20
MAX_PEER_CONNECTION_COUNT = 16_384
MAX_INBOX_MESSAGE_COUNT = 100_000
MAX_INBOX_BYTES = 64 * 2**20

# Search items from a peer
MAX_NOGOOD_TERM_COUNT = 65_536
MAX_TERM_LITERAL_COUNT = 64
MAX_SUBSCRIPTION_COUNT = 2**20
"""Tokens of one owner that one subscriber follows."""
