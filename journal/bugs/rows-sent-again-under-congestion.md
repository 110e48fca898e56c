# A saturated network gets rows many times (open)

**Found by** an independent test of 252 workers on one shaped link.

**How it showed.** 48 workers that shared 100 Mbit/s shipped 3.7 to 4.3 GB, against 0.43 GB on a fast link. The rows were right.

**Likely cause, from reading.** `Calls::Tick` gives a question up after about 3 s of silence, which TCP's back-off gives under congestion. `Inflow` asks again
under a new number, and the first answer is thrown away when it comes.

**Not yet tried.** Keep a question open while the leader counts its peer as alive, or take a late answer for the question that replaced it.
