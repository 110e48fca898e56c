// Who may read and write what on a file system. A bucket's policy is its owner's matter.
#pragma once

#include <string>

namespace nearjoin {

// Shuts those out of `folder`, which this process has made, who cannot read `file`, if there is such a file.
void KeepAsPrivateAs(const std::string& folder, const std::string& file);
// Makes a folder in which all may write who may write in its parent, whatever the umask, and even if root
// makes it. It does nothing if the folder exists.
void MakeAsOpenAsParent(const std::string& folder);
// The same, except in a folder such as /tmp, whose users may not touch each other's files.
void MakeSharedFolder(const std::string& folder);
// False if it is missing.
bool IsOfAnotherUser(const std::string& path);

}  // namespace nearjoin
