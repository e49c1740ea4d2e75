"""`chanmesh cooperative`: the commands of the cooperative's administrator."""

import click

from chanmesh.cli.cooperative import archive, attempts, band_plans, epochs, members, mode, policy, setup

cooperative_command = click.Group(
    "cooperative",
    {
        "init": setup.init_command,
        "add-replica": setup.add_replica_command,
        "etcd-certificates": setup.etcd_certificates_command,
        "addresses": policy.addresses_command,
        "relays": policy.relays_command,
        "band-plan": band_plans.band_plan_command,
        "mode": mode.mode_command,
        "rotate-ca": policy.rotate_authority_command,
        "backup": setup.backup_command,
        "restore": setup.restore_command,
        "confirm-registry": setup.confirm_registry_command,
        "invite": members.invite_command,
        "revoke": members.revoke_command,
        "members": members.members_command,
        "status": epochs.status_command,
        "epochs": epochs.epochs_command,
        "epoch": archive.epoch_command,
        "changes": attempts.changes_command,
        "attempts": attempts.attempts_command,
        "cancel": attempts.cancel_command,
        "solve": epochs.solve_command,
        "nightly": epochs.nightly_command,
        "page": epochs.page_command,
    },
    help="Administer the cooperative: its authority, members and epochs.",
)
