"""Writes workbooks, and runs `chanmesh validate`."""

import json
import shlex

import openpyxl
from click.testing import CliRunner

from chanmesh.cli.main import main


def run_validate(arguments, exit_code=0):
    result = CliRunner().invoke(main, ["validate", *shlex.split(arguments)], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result


def read_document(arguments):
    return json.loads(run_validate(f"{arguments} --json").stdout)


def write_workbook(path, **sheets):
    workbook = openpyxl.Workbook()
    for title, rows in sheets.items():
        sheet = workbook.create_sheet(title)
        for row in rows:
            sheet.append(row)
    workbook.save(path)
    return workbook
