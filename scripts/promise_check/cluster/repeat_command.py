"""Run the console script `sys.argv[1]` once for each JSON list of arguments on standard input.

The script's own interpreter runs this file. That imports the product once for all enrolments of a process.
"""

import json
import runpy
import sys

if __name__ == "__main__":
    executable = sys.argv[1]
    for line in sys.stdin:
        sys.argv = [executable, *json.loads(line)]
        try:
            runpy.run_path(executable, run_name="__main__")
        except SystemExit as error:
            if error.code:
                raise
