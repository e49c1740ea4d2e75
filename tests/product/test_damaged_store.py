"""`restore --force` replaces a store whatever its damage."""


def test_restore_replaces_a_store_whose_index_has_a_text_key(live):
    neighbours = ["ash", "aspen", "beech", "birch", "cedar"]
    alder = live.add_operator("alder", cells={"x": {"channels": [1], "shared_with": neighbours}})
    for name in neighbours:
        live.add_operator(name, cells={"y": {"channels": [7], "shared_with": ["alder"]}})
    alder.get_result()
    alder.run_command("backup alder.backup")
    alder.stop_agent()
    path, key = alder.directory / "store.sqlite", b"link/birch"
    blob_record, text_record = (bytes([3, base + 2 * len(key), 1]) + key for base in (12, 13))
    assert blob_record in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(blob_record, text_record))
    alder.run_command("restore alder.backup --force")
    alder.start_agent()
    assert alder.get_result().assignment == {"x": 1}
