# For lost code, the status named an image that nobody has

**Found by** a tester who removed all code of a service whose top-level code reads a secret.

**How it showed.** `torpor cluster status` asked for the upload of a digest that no generation shows.

**Cause.** Images count as lost while their component is, and the status took the lowest lost digest.

**Fix.** The store gives each wanted image the component of its recipe, and the status names that. It costs one more read for each wanted record.

**Test.** `for_lost_images_the_status_names_the_component_that_can_be_uploaded`.
