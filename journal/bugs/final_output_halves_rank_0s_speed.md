# One final output, or reading the input, halves rank 0's speed in the exported costs

**Found by** an independent test of the readers, by a model.

**How it showed** All ranks take 15 us for a cell. After 100 steps, rank 0 writes for 1.5 s. Its exported speed is 0.53, so a partitioner takes half of its cells away. If the others spend a moment in that region too, a cell also costs 16.9 us, though no cell was counted in that step. Reading the input in step 0 gives 0.27 to 0.49. The entry on rank 0's output calls such a speed a bug, but its fix and script cover only the report.

**Cause** The speeds divide a rank's whole work by the model's, with regions and steps that no count bears on. And `may_bear` in cost_model.cc lets the cells own a region that the others merely enter.

**Fix** The speeds leave out regions that run in under a tenth of the steps. The dearer cell beside a region that the others merely enter was not looked into.

**Test** `tests/bugs/counts/final_output_halves_rank_0s_speed.py`.
