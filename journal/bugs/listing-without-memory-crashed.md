# A listing that was refused memory crashed the program

**Found by** an independent test under `ulimit -v`.

**How it showed.** Under a limit of 300 MiB, 14 of 150 joins of 200 files died of SIGSEGV.

**Cause.** libstdc++'s `directory_iterator` allocates inside a `noexcept` function, so `bad_alloc` terminates the process. Our build of that library
does not pass the exception on. Our handler found none and called the default one, which read a null type.

**Fix.** Without an exception, the handler goes by `errno`. After ENOMEM under a limit on memory, it names the limit and exits with code 4.

**Test.** `ConsoleDeathTest.ALackOfMemoryIsNamedThoughItsExceptionIsLost`.

**Cost.** None.
