# Who stays, who can be dialled, and the crowd's lost step
