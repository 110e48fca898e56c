// Who may read what on a file system. A bucket's policy is its owner's matter.
#pragma once

#include <string>

namespace nearjoin {

// Shuts those out of `folder`, which this process has made, who cannot read `file`, if there is such a file.
void KeepAsPrivateAs(const std::string& folder, const std::string& file);

}  // namespace nearjoin
