"""The lanes' matrix products depend on no earlier content of the C stack."""

import ctypes

import numpy as np
import pytest

from chanmesh.search.hard_regions.local_search.arrays import multiply_matrices

SIGNALLING_NAN = 0x7F800001


class StackFiller(ctypes.Structure):
    _fields_ = (("words", ctypes.c_uint32 * 8192),)


@pytest.mark.filterwarnings("error")
def test_product_with_five_columns_gives_no_warning_after_nans_on_the_stack():
    """Only a processor with AVX-512 runs the kernel that reads them."""
    filler, matrix, vector = StackFiller(), np.ones((2, 5), np.float32), np.ones(5, np.float32)
    filler.words[:] = [SIGNALLING_NAN] * len(filler.words)
    ctypes.CDLL(None).getpid(filler)  # The unused argument is copied onto the stack.
    assert multiply_matrices(matrix, vector).tolist() == [5, 5]
