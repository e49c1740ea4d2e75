"""The registry: fenced atomic key-value commits under a leader lease, in SQLite or etcd."""
