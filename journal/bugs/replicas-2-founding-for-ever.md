# replicas-2, replicas-3: a founder without the control group counted as new at every start

Found by the model that tested replicas.

After a power cut during a drain, groups waited with every disk intact, and the machines told the operator to destroy them. With four machines, one whose chain server was down stopped a restart.
`Host.founding` was true whenever a founder had no entry of the control group, which also holds if it never had that group, or has given it away.

A start now founds only if the directory has never had an entry of any group, or the machine is a first member of a control group that has not begun.
`TestAFounderWithoutTheControlGroupFoundsOnlyOnce` shows it. It cost nothing.
