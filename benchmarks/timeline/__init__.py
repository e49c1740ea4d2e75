"""Where the time of a first night goes."""
