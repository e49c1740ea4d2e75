# One protocol version

Status: decided and built. It replaces the feature levels of [the relay decision](relay.md).

## Problem

0.5.0 and 0.6.0 could talk to each other, and the cooperative raised a *feature level* once everybody had upgraded. That touched 34 files and about 650 lines. The level itself
needed a signed copy at every member, a marker file for new cooperatives, and a record of the build behind each replaced key, so that it survived a lost registry.

Ten of the 112 expected failures of 0.6.0 came from mixed releases, and seven were wrong answers. One needed no fault at all: a neighbour on 0.5.0 bound terms that nobody had declared.
The shared records also cannot work beside an old agent, which sends no rows and returns no stamps.

## Options

| Option | Outcome |
| --- | --- |
| Add level 7, and keep 6 | Rejected. Both recoveries would have to stay, with every mixed case between them. |
| Keep the machinery with a single level | Rejected. No code would use it, and only a test build would exercise it. |
| One version, and a clear refusal | Chosen. |

## What stays

The first frame of a connection keeps its format, so 0.6.0 reads the new version and tells its operator to upgrade. The coordinator learns the name from the certificate of the
failed handshake, and lists the member as `outdated`. The leader lists the host of a refused replica in the same way.

A run with the installed 0.6.0 confirmed it: the coordinator and one of two agents were upgraded, the other agent reported `outdated`, and no channel changed.
A coordinator of 0.6.0 on the converted registry logs the format and never leads, but does not exit. The new one exits on a later format.

## What it costs

There is no rolling upgrade across a version. The replicas stop together, which is a [cold start](cold-starts.md). An agent that is not upgraded keeps its channels, but none of its changes
is solved, and its neighbours cannot move its cells. The last rolling upgrade that was measured, of 2,000 operators, is in the relay decision.

## Two related fixes

| Defect | Options | Chosen |
| --- | --- | --- |
| A member that was revoked while offline trusted no replica after a rotation, and never learned of it. | Sign the revocations with the old key before deleting it. That misses later revocations and a second rotation, and the signatures would have to outlive a lost registry. | Each authority's certificate carries its predecessors' signatures. The member verifies that chain, and asks only whether it is revoked. The replica answers only for a certificate that a predecessor issued. |
| After a lost registry, a replica that had missed `rotate-ca start` began a second rotation, which locked out the members that had renewed. | Refusing the start was not enough. The replica with the first successor then dropped it, and could not even connect, because it presented that successor's certificate. | The start waits for every known replica after a cold start. A replica's first frame has its rotation, and it tries both of its certificates. |
