"""Channels, variables and safepoints for Freezeframe tasks. Start with `connect`."""

from ._connection import TaskError
from ._task import Message, Task, connect

__all__ = ["Message", "Task", "TaskError", "connect"]
