"""The other systems, each as a program that does the whole job."""
