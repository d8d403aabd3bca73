# A rotation cut apart operators whose authorities had one name

A tester, which is a language model, ran `duet init` at the helper once with `party = "leader"`, so both authorities were named
"Duet leader". After the first `duet rotate credentials` every handshake between the operators failed, for good.

A node verified its callers against both authorities and both revocation lists at once. The library selects a list by the issuer's name,
and then failed on its signature. Each authority now has its own verifier, so such deployments work again without any step.
A caller of the other operator costs one more signature check if the names are equal.

The test is `a_revocation_list_does_not_apply_to_another_authority_of_the_same_name` in `duet-transport`.
