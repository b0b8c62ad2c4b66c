# `HEAD` failed or waited where `GET` streamed

**Found by** a reviewer of the design.

**Cause.** A body that is not sent was collected under the limit for whole ones.

**Fix.** It is only counted. In a streaming call, the head is the whole answer at the moment when a stream would begin.

**Cost.** A guest with endless events runs on until its `timeout`, as work after its response.

**Tests.** `streamed::head_is_answered_where_get_streams_much_or_long`. `direct_p3::an_answer_to_head_need_not_have_the_length_that_it_declares` expected the unsent body in a cell host's report, and now checks its length.
