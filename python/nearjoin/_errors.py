"""What a call can raise."""


class Error(Exception):
    """Any failure of a job. Raised as it is only for a bug in nearjoin, or when its process is killed."""

    def __init__(self, message: str, hint: str = "", job_id: str | None = None) -> None:
        super().__init__(message)
        self.message = message
        self.hint = hint
        self.job_id = job_id

    def __str__(self) -> str:
        return f"{self.message}\nhint: {self.hint}" if self.hint else self.message


class UsageError(Error, ValueError):
    """The options are wrong, or past a limit."""


class InputError(Error, ValueError):
    """The data is wrong or missing, or has changed."""


class UnavailableError(Error):
    """The store, the cluster or capacity is missing for now: trying again can help."""


class CancelledError(Error):
    """The job wrote nothing: it was cancelled, or a later job had already replaced its output."""


ERROR_OF_KIND: dict[str, type[Error]] = {
    "usage": UsageError,
    "input": InputError,
    "unavailable": UnavailableError,
    "cancelled": CancelledError,
    "superseded": CancelledError,
    "interrupted": CancelledError,
}
