# A release had the version number of its predecessor

**Found in** the project's own records.

**How it showed.** The crates and `duet --version` said 0.2.2 after the wire version had changed, so two programs with one number could not talk to each other.

**Cause.** The number was not raised with the formats.

**Fix.** The changelog calls that release 0.3.0, and this one is 0.4.0.

**Test.** `the_files_of_version_0_3_0_are_usable` continues from a directory that the unchanged program of that release wrote. No test compares the number with the formats.
