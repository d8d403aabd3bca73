# A portal that inspects TLS looked like a new deployment

**Found by** a tester that is a language model, on real processes.

**How it showed.** A portal that copies the workers' name into its own certificate gave `OutdatedDeployment`.

**Cause.** Any unknown issuer with that name was taken for another deployment.

**Fix.** Only an issuer that is named like an operator's authority is. The name selects the error and grants no trust.

**Cost.** None.

**Test.** `each_wrong_server_has_its_own_diagnosis`.
