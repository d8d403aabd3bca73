# The release build crashed

**Found by** a tester that is a language model, on real processes, before any release had it.

**How it showed.** After an unrelated change, every primary of the release build died with `SIGSEGV` at a worker's first aggregation event. The dev profile, which all tests
use, was not affected.

**Cause.** The derived decoder of `Event`, which is safe Rust, was compiled to `movaps` with a stack offset of 0x128. That matches a
[bug of LLVM](https://github.com/llvm/llvm-project/issues/208092), which lowers the alignment of a stack slot. We did not confirm it in the intermediate code. The `u128` in
`MultisetHash` gave the event its alignment of 16 bytes.

**Fix.** `MultisetHash` holds 16 bytes, with the same encoding. A build without LTO had the same three instructions. The compiler's bug remains, so CI now builds the release profile, searches it for such instructions and runs a scenario with it.

**Test.** `.ci/checks/release`. Its search finds three instructions in the build that crashed, and none in that of 0.3.0.
