"""The real leader, replicas and etcd under the load of scripted members."""
