# A coordinator took over a worker's directory

**Found by** a tester that is a language model.

**How it showed.** `duet coordinator` and `duet recover` accepted a worker's directory of 0.2.2, and wrote their owner file. The worker then refused its own directory, with acked uploads in it.

**Cause.** A directory without an owner file was accepted with the deployment's blobs in it, whatever the node's role.

**Fix.** Only a worker accepts a directory that holds blobs.

**Test.** A case in `a_node_refuses_a_foreign_directory_and_changes_nothing`.
