# One follower's hung disk stopped uploads on the healthy nodes

**Found by** an independent audit of the store.

**How it showed.** With one file system frozen, the other nodes answered no upload after about 18. With uploads that share an engine
they went on, and passed their memory.

**Cause.** A record stayed in the queue for the hung peer after its upload was answered, with its claim on the room for compiled code.

**Fix.** A push ends when its upload is answered. The queue holds records only weakly, and a delivery that nobody waits for is dropped.
So what pushes hold is bounded by the uploads under way. Repair brings that replica the code later.

**Cost.** A replica that is more than 2 s slower than the quorum fetches the code again from its start.

**Test.** `a_peer_that_never_stores_holds_no_code_of_uploads_that_were_answered` in the server.
