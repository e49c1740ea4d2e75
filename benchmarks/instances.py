"""The public instances in `DATA_DIRECTORY`, with the verdicts and CaDiCaL times that its README gives.

`python -m benchmarks.instances` prints them as JSON Lines, with the arguments of `chanmesh import`.
"""

import json
from pathlib import Path
from typing import Literal, NamedTuple

from chanmesh.model.document import Document
from chanmesh.testing.workloads.importers import import_scenario

DATA_DIRECTORY = Path(__file__).resolve().parents[2] / "shared" / "data"


class Instance(NamedTuple):
    format_name: str
    path: str
    """Relative to the data directory."""
    variable_count: int
    constraint_count: int
    verdict: Literal["solved", "unsatisfiable"]
    cadical_s: float | None
    """Search time of CaDiCaL 1.9.5. 0.0 is under 0.01 s, and None is a timeout at 60 s."""
    colour_count: int | None = None

    @property
    def name(self) -> str:
        """A unique name that is safe in a file name, such as "celar-scen01" or "dimacs-anna-k10"."""
        stem = Path(self.path).name.removesuffix(".gz")
        for suffix in (".col", ".csv", ".scen", ".srpk"):
            stem = stem.removesuffix(suffix)
        return f"{self.format_name}-{stem}" + (f"-k{self.colour_count}" if self.colour_count else "")

    def get_import_arguments(self, data_directory: Path = DATA_DIRECTORY) -> list[str]:
        """Return the arguments of `chanmesh import`, without `--output`."""
        options = ["--colours", str(self.colour_count)] if self.colour_count else []
        return [self.format_name, str(data_directory / self.path), *options]

    def load_documents(self, seed: int = 1, data_directory: Path = DATA_DIRECTORY) -> list[Document]:
        return import_scenario(self.format_name, data_directory / self.path, seed, self.colour_count)


INSTANCES = [
    Instance("celar", "celar/scen01", 916, 5548, "solved", 0.03),
    Instance("celar", "celar/scen02", 200, 1235, "solved", 0.0),
    Instance("celar", "celar/scen04", 680, 3967, "solved", 0.0),
    Instance("celar", "celar/scen07", 400, 2865, "unsatisfiable", 0.0),
    Instance("celar", "celar/scen08", 916, 5744, "unsatisfiable", 0.0),
    Instance("celar", "celar/scen11", 680, 4103, "solved", 0.15),
    Instance("celar", "celar/graph01", 200, 1134, "solved", 0.02),
    Instance("celar", "celar/graph03", 200, 1134, "solved", 0.01),
    Instance("celar", "celar/graph04", 400, 2244, "solved", 0.06),
    Instance("celar", "celar/graph05", 200, 1134, "unsatisfiable", 0.0),
    Instance("celar", "celar/graph07", 400, 2170, "unsatisfiable", 0.0),
    Instance("celar", "celar/graph09", 916, 5246, "solved", 0.04),
    Instance("celar", "celar/graph11", 680, 3757, "unsatisfiable", 0.0),
    Instance("celar", "celar/graph13", 916, 5273, "unsatisfiable", 0.0),
    Instance("celar", "celar/graph14", 916, 4638, "solved", 0.03),
    Instance("rlfap", "rlfap_derived/2-f24", 200, 1235, "solved", 0.01),
    Instance("rlfap", "rlfap_derived/2-f25", 200, 1235, "unsatisfiable", 0.01),
    Instance("rlfap", "rlfap_derived/7-w1-f4", 400, 660, "solved", 0.02),
    Instance("rlfap", "rlfap_derived/7-w1-f5", 400, 660, "unsatisfiable", 0.0),
    Instance("rlfap", "rlfap_derived/11", 680, 4103, "solved", 0.13),
    Instance("rlfap", "rlfap_derived/14-f27", 916, 4638, "solved", 0.07),
    Instance("rlfap", "rlfap_derived/14-f28", 916, 4638, "unsatisfiable", 0.53),
    Instance("fcc", "fcc/Domain.csv.gz", 2173, 53071, "solved", 22.77),
    Instance("fcc", "fcc/2469-2483_1194284192490996411_18.srpk", 921, 8286, "solved", 32.37),
    Instance("fcc", "fcc/2469-2483_1582973565573889317_33.srpk", 241, 690, "solved", 0.0),
    Instance("fcc", "fcc/2469-2483_1671735211211766343_33.srpk", 743, 5765, "unsatisfiable", 3.74),
    Instance("fcc", "fcc/2469-2483_1853993831659981677_29.srpk", 965, 8560, "solved", 27.8),
    Instance("fcc", "fcc/2469-2483_2954201728879190554_57.srpk", 407, 1848, "solved", 0.06),
    Instance("fcc", "fcc/2469-2483_4310537143272356051_107.srpk", 952, 10258, "solved", 48.51),
    Instance("fcc", "fcc/2469-2483_653480147260188784_93.srpk", 489, 2742, "solved", 0.77),
    Instance("dimacs", "dimacs/myciel3.col", 11, 20, "solved", 0.0, 4),
    Instance("dimacs", "dimacs/myciel3.col", 11, 20, "unsatisfiable", 0.0, 3),
    Instance("dimacs", "dimacs/myciel5.col", 47, 236, "solved", 0.0, 6),
    Instance("dimacs", "dimacs/myciel5.col", 47, 236, "unsatisfiable", 8.52, 5),
    Instance("dimacs", "dimacs/queen5_5.col", 25, 160, "solved", 0.0, 5),
    Instance("dimacs", "dimacs/queen5_5.col", 25, 160, "unsatisfiable", 0.0, 4),
    Instance("dimacs", "dimacs/queen7_7.col", 49, 476, "solved", 0.02, 7),
    Instance("dimacs", "dimacs/queen7_7.col", 49, 476, "unsatisfiable", 0.01, 6),
    Instance("dimacs", "dimacs/anna.col", 138, 493, "solved", 0.0, 11),
    Instance("dimacs", "dimacs/anna.col", 138, 493, "unsatisfiable", 18.15, 10),
    Instance("dimacs", "dimacs/jean.col", 80, 254, "solved", 0.0, 10),
    Instance("dimacs", "dimacs/jean.col", 80, 254, "unsatisfiable", 2.94, 9),
    Instance("dimacs", "dimacs/homer.col", 561, 1628, "solved", 0.0, 13),
    Instance("dimacs", "dimacs/homer.col", 561, 1628, "unsatisfiable", 30.0, 12),
    Instance("dimacs", "dimacs/games120.col", 120, 638, "solved", 0.0, 9),
    Instance("dimacs", "dimacs/games120.col", 120, 638, "unsatisfiable", 0.41, 8),
    Instance("dimacs", "dimacs/miles250.col", 128, 387, "solved", 0.0, 8),
    Instance("dimacs", "dimacs/miles250.col", 128, 387, "unsatisfiable", 0.09, 7),
    Instance("dimacs", "dimacs/mug88_1.col", 88, 146, "solved", 0.0, 4),
    Instance("dimacs", "dimacs/mug88_1.col", 88, 146, "unsatisfiable", 0.0, 3),
    Instance("dimacs", "dimacs/2-Insertions_3.col", 37, 72, "solved", 0.0, 4),
    Instance("dimacs", "dimacs/2-Insertions_3.col", 37, 72, "unsatisfiable", 0.0, 3),
    Instance("dimacs", "dimacs/1-FullIns_3.col", 30, 100, "solved", 0.0, 4),
    Instance("dimacs", "dimacs/1-FullIns_3.col", 30, 100, "unsatisfiable", 0.0, 3),
    Instance("dimacs", "dimacs/2-FullIns_4.col", 212, 1621, "solved", 0.0, 6),
    Instance("dimacs", "dimacs/2-FullIns_4.col", 212, 1621, "unsatisfiable", 0.1, 5),
    Instance("dimacs", "dimacs/le450_5a.col", 450, 5714, "solved", 0.05, 5),
    Instance("dimacs", "dimacs/le450_5a.col", 450, 5714, "unsatisfiable", 0.0, 4),
    Instance("dimacs", "dimacs/le450_5c.col", 450, 9803, "solved", 0.02, 5),
    Instance("dimacs", "dimacs/le450_5c.col", 450, 9803, "unsatisfiable", 0.0, 4),
    Instance("dimacs", "dimacs/le450_15b.col", 450, 8169, "solved", 0.5, 15),
    Instance("dimacs", "dimacs/le450_15b.col", 450, 8169, "unsatisfiable", 46.77, 14),
    Instance("dimacs", "dimacs/DSJC125.1.col", 125, 736, "solved", 0.0, 5),
    Instance("dimacs", "dimacs/DSJC125.1.col", 125, 736, "unsatisfiable", 0.0, 4),
    Instance("dimacs", "dimacs/DSJR500.1.col", 500, 3555, "solved", 0.16, 12),
    Instance("dimacs", "dimacs/DSJR500.1.col", 500, 3555, "unsatisfiable", 3.67, 11),
    Instance("dimacs", "dimacs/ash331GPIA.col", 662, 4181, "solved", 0.0, 4),
    Instance("dimacs", "dimacs/ash331GPIA.col", 662, 4181, "unsatisfiable", 0.0, 3),
    Instance("dimacs", "dimacs/ash958GPIA.col", 1916, 12506, "solved", 0.02, 4),
    Instance("dimacs", "dimacs/ash958GPIA.col", 1916, 12506, "unsatisfiable", 0.0, 3),
    Instance("dimacs", "dimacs/school1_nsh.col", 352, 14612, "solved", 0.07, 14),
    Instance("dimacs", "dimacs/school1_nsh.col", 352, 14612, "unsatisfiable", None, 13),
    Instance("geom", "geom/GEOM20.col", 20, 20, "solved", 0.0, 21),
    Instance("geom", "geom/GEOM20.col", 20, 20, "unsatisfiable", 0.0, 20),
    Instance("geom", "geom/GEOM20b.col", 20, 32, "solved", 0.0, 13),
    Instance("geom", "geom/GEOM20b.col", 20, 32, "unsatisfiable", 0.0, 12),
    Instance("geom", "geom/GEOM30a.col", 30, 81, "solved", 0.0, 27),
    Instance("geom", "geom/GEOM30a.col", 30, 81, "unsatisfiable", 0.0, 26),
    Instance("geom", "geom/GEOM40.col", 40, 78, "solved", 0.0, 28),
    Instance("geom", "geom/GEOM40.col", 40, 78, "unsatisfiable", 0.0, 27),
    Instance("geom", "geom/GEOM40b.col", 40, 157, "solved", 0.01, 33),
    Instance("geom", "geom/GEOM40b.col", 40, 157, "unsatisfiable", 0.02, 32),
    Instance("geom", "geom/GEOM50.col", 50, 127, "solved", 0.0, 28),
    Instance("geom", "geom/GEOM50.col", 50, 127, "unsatisfiable", 0.0, 27),
    Instance("geom", "geom/GEOM60.col", 60, 185, "solved", 0.0, 33),
    Instance("geom", "geom/GEOM60.col", 60, 185, "unsatisfiable", 0.0, 32),
    Instance("geom", "geom/GEOM60b.col", 60, 366, "solved", 1.65, 41),
    Instance("geom", "geom/GEOM60b.col", 60, 366, "unsatisfiable", 1.08, 40),
    Instance("geom", "geom/GEOM80.col", 80, 349, "solved", 0.02, 41),
    Instance("geom", "geom/GEOM80.col", 80, 349, "unsatisfiable", 0.12, 40),
    Instance("cost259", "cost259/Tiny.scen", 12, 39, "solved", 0.0),
    Instance("cost259", "cost259/Swisscom.scen", 310, 3984, "solved", 0.07),
    Instance("cost259", "cost259/siemens1.scen.gz", 930, 6039, "solved", 0.02),
    Instance("cost259", "cost259/siemens3.scen.gz", 1623, 23093, "solved", 31.92),
]


def main() -> None:
    for instance in INSTANCES:
        print(
            json.dumps(
                {"name": instance.name, **instance._asdict(), "arguments": instance.get_import_arguments()}
            )
        )


if __name__ == "__main__":
    main()
