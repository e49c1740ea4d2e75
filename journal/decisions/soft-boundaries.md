# Soft boundaries

Status: built. It replaces [coupled-regions](coupled-regions.md).
