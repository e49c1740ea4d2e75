from chanmesh.cli.main import main

main(prog_name="chanmesh")
