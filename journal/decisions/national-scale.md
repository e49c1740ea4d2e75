# The control plane at 100,000 operators

Status: being measured.

## The question for separate machines

Do the national targets hold when the agents, the replicas and etcd do not share their CPUs? One machine cannot say. A first night of 100,000 operators costs over 2,000 CPU
seconds, so 32 cores need more than its 60 s whatever the leader does, and the agents then starve the leader too. The smallest cluster that answers it has about 128 cores
for agents and their clients, and a machine for each replica and etcd member.
