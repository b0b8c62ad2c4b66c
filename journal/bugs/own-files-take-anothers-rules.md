# A component's own files came with another revision's rules

**Found by** a tester who compared Workers with wrangler.

**How it showed.** A canary that changed only `_redirects` sent its 301 to every client of a Worker that returns `env.ASSETS.fetch(request)`. Rules of `_headers` for a host never applied there.

**Cause.** The call named only the listing, and its holder took the rules from whichever revision had that. Its host was `own-files.torpor.internal`.

**Fix.** The call carries its caller's whole route. The engine sends the host that was asked for in `Asked-Host`, which counts only from a component.

**The first fix lost the rules** whenever the call went to another node, which a tester found under load. The binary encoding of a route's settings skips its pages, and the test varied only a field outside them.

**Tests.** `a_components_own_file_has_its_callers_settings_at_any_holder` and `only_a_component_names_the_host_for_rules`.
