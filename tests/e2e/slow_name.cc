// A library to preload, with which a look-up of the name "silent.invalid" waits for ten minutes, and asks
// nobody.
#include <dlfcn.h>
#include <netdb.h>
#include <unistd.h>

#include <cstring>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the system's names are reserved.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  if (name != nullptr && std::strcmp(name, "silent.invalid") == 0) {
    sleep(600);
    return EAI_AGAIN;
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints,
                                                                                   found);
}
