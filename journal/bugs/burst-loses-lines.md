# A burst lost lines far below the stated rate

**Found by** a tester who sent 250 calls at once, which printed 4 MB.

**How it showed.** An idle node dropped up to half of the lines as `overflow`.

**Cause.** The rate was only what the buffer gave if lines came evenly: 2 MiB for a service, emptied every 250 ms. A full buffer woke nobody.

**Fix.** A buffer that holds 512 KiB is emptied at once, while the node is no more than 2 s ahead of its pace. A service may take half of the buffer, up to 8 MiB, which covers a thread that is late.

**Cost.** One service can now use the whole pace of 16 MiB a second. Others still have their shares of each buffer.

**Test.** `the_buffer_holds_a_second_of_one_service`.
