# A recording call took a page fault on its own code

**Found by** the test below, after an unrelated change had moved the code.

**How it showed** With the static recorder, one run in 16 had a fault in `RingWriter::commit`.

**Cause** Set-up maps code in by recording one step into scrap, which does not run all of it. The kernel maps 16 pages around each fault, so the rest mostly came too.
Here the last 41 bytes lay on a page of their own, which began such a group in one run of 16.

**Fix** Set-up also reads each page near the recorder's own code.

**Test** `test_recording_stays_out_of_the_kernel_while_the_ring_fills` in `tests/test_recorder.py`. It shows the fault only where the linker leaves such a page.
