# A 0.3 guest hung from its third call on

**Found by** an independent audit of guests. It read exactly `content-length` bytes, and awaited the trailers.

**Cause.** The first two calls run as a component, where the host reads ahead and so resolves the trailers. The direct path resolved them only at a further read.

**Fix.** The direct path gives the trailers at once, as there never are any. So it gives them whenever a component would get them.

**Not changed.** A guest that passes its request's body on, and traps in a spawned task, can get 200 directly and 502 as a component. Its response is whole either way.

**Test.** `direct_p3::the_trailers_come_without_a_read_of_the_bodys_end`.
